# A clinic could not leave a run whose Task it could not import

Case `leave_with_broken_task`, from a lead of an independent test of the clients.

**Symptom.** `gpsl client --leave` exited with the import error of an installed Task, or with "the run or the Task changed meanwhile" for a delivered one. The clinic stayed a member.

**Cause.** A leaving client joined without a worker only after a `ConfigurationError`. The command also imported an installed Task first, and a failed import requested a restart after 10 s.

**Fix.** It also joins without a worker after a `TaskError`, which it logs, and does not repeat the import.

**Cost.** None. **Tests.** `test_client_that_cannot_import_the_delivered_task_can_leave` and `test_leave_connects_without_an_importable_task`.
