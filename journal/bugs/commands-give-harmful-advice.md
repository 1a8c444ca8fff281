# The status gave harmful advice, and failures exited with 0

Found by a model-run trial as a user.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a restore, the status recommended `gpsl run accept-loss`, which dropped every clinic. | A client that refuses the run has no session, so it counted as absent. | Its problem now blocks the run with the steps to a new run, and no loss is on offer. |
| A lost row store was "complete", with 0.0 MB. | Nothing was uncopied. | The status gives the copy's size, and says when no replica had a row at the election. |
| `run resume` reported success for a blocked run. | The request changes only the pause. | It exits with 1, and prints the cause. |
| Validation images of another size failed only after all training. | The inventory ignored the validation dataset's errors. | The first inventory reports a dataset that fails, is empty or has another layout. |
| `run wait` exited with 0 after a failed or empty evaluation. | It only printed the error. | It exits with 1, also for an earlier run of the queue. |

**Choices.** An unusable validation dataset does not pause the run, because a clinic can repair it during training. A Task whose `load_validation_dataset` returns None everywhere has requested no validation, so its run succeeds.

**Cost.** A client loads its validation dataset once more in each run. Not measured.

**Limits.** The leader keeps the validation problems in memory, so after a failover the status lacks them until the next inventory. A store that is lost before the first step is reported only as empty.

**Tests.** tests/deployment/test_restore.py, tests/client/test_validation_check.py, tests/cli/test_run_wait.py and `test_status_reports_a_lost_store`.
