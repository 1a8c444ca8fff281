# A new run cancelled the final evaluation of a Task that failed to load

Case `start_skips_final_evaluation`, found by an independent test of validation.

**Symptom.** The only replica restarted with an `ImportError` during a final evaluation. `gpsl run start` exited 0, and that run never got its result.

**Cause.** Only the loaded Task said whether a run has validation.

**Fix.** If the run has an earlier result or early stopping, a new run is refused until the Task is repaired or the run is stopped.

**Test.** `test_task_that_fails_to_load_keeps_the_final_evaluation_until_a_stop`. **Cost.** None.

**Open.** For other runs, such as that of the case, the ledger does not say whether they have validation. Refusing those too would affect every cluster whose previous Task was uninstalled.

The same test noted that `gpsl export --run` calls the present `export_state_dict` (`export_uses_changed_task`). That is left, and documented:
it is also how a defective method is repaired, and a past run keeps no digest of its code.

**Later.** A run without an earlier result is protected too: the test covers both.
