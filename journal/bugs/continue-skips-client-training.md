# A short continuation never trained finished client layers

`continue_skips_client_training`, found by an independent, model-run test of the operator's commands.

- **How it showed:** 128 added steps at 16 × 4 left the client half bit-identical.
- **Cause:** The first commit plans all windows in flight at once, but chose their kind as if it planned only the last.
- **Fix:** The controller records the step of that commit, and decides there by the first of those windows.
- **Test:** `tests/replica/trainer/test_client_update.py`, `test_continuation_shorter_than_the_staleness_trains_finished_client_layers`.
- **Limit:** the first added window was planned before the continuation, and has no backward phase.
