# The use logs of earlier runs were never deleted

A lead from a review of the client's state. Each run left the logs and snapshots of its last epochs.

**Cause.** Logs were deleted only by epoch, within their run.

**Fix.** A client that joins a run keeps only the logs and order records of that run, of the previous one, and of its last training run.

**Cost.** An older run that a restore brings back needs the order proof. **Test.** `test_use_logs_of_earlier_runs_are_deleted`.
