# An upgrade from 0.2.0 ended exact training

`upgrade_ends_exact_training`, found by an independent, model-run test of training.

- **How it showed:** A run with RMSprop ramped its staleness up.
- **Cause:** 0.2.0 kept its choice of exact training in [the discarded controller state](upgrade-freezes-client-half.md).
- **Fix:** That choice is carried over, and every restore checks whether the optimizer is plain.
- **Test:** `tests/compatibility/test_stored_schedules.py`.
