# An upgrade changed the ids of a shared vocabulary

Case `upgrade_changes_shared_vocabulary`, a lead from an independent check of the dataset loading.

**Symptom.** If both dataset methods extend one vocabulary, a run of 0.3.0 continued with other token ids.

**Cause.** 0.3.0 called `load_validation_dataset` first. 0.4.0 [calls `load_dataset` first](stored-random-split-leaks.md).

**Fix.** In a stored run, a client starts with one `load_validation_dataset` call, and ignores its error as 0.3.0 did.
A new run [keeps the other order](restart-loads-validation-first.md), also after a restart.

**Test.** tests/client/test_task_state.py. **Cost.** One more call at each start of a client in a stored run.
