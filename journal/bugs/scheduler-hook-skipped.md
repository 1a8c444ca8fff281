# A hook from build_scheduler never ran for the client half

`scheduler_hook_skipped`, found by an independent, model-run test of training.

- **How it showed:** The server half was pruned, and the client half was not.
- **Cause:** The optimizer counted as plain before its scheduler was built, and the integrated update never calls `step`.
- **Fix:** It is examined after `build_scheduler`, and a hook makes the automatic schedule exact. A hook or a group that appears later stops the run by name.
- **Test:** `tests/replica/trainer/test_client_update.py`, `test_hook_that_build_scheduler_registers_runs_in_exact_training`.
- **Cost:** such a Task trains at 1 × 1.
