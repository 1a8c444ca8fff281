# An upgrade from 0.2.0 froze the client half

`upgrade_freezes_client_half`, found by an independent, model-run test of training.

- **How it showed:** A continued run finished at an accuracy of 0.54 instead of 0.96.
- **Cause:** 0.2.0 stored a last client-side step for every automatic schedule, and overrode it in a controller state that 0.3.0 discarded.
- **Fix:** Every restore ignores that step unless `client_training_fraction` is set, and the first commit replaces an earlier release's schedule. That also covers states that 0.3.0 has already upgraded.
- **Test:** `tests/compatibility/test_stored_schedules.py`.
- **Limit:** windows that 0.3.0 has already planned without a backward phase are in the ledger, up to an epoch of them. `gpsl run continue` on the paused run discards all but one. `gpsl run resume` keeps them.
