# A stopped run whose Task did not load blocked a change of the replicas

**Case:** `ended_run_blocks_replica_change`, found by an independent test of the operator's tools. After `gpsl run stop` of a run with a misspelled
`training.task`, every replica kept the problem, and an added one never voted.

**Cause.** A replica was ready only with the last run's Task loaded, even if that run could never train again.

**Fix.** Once the run is stopped, a failure to load its Task is no problem, and the replica is ready. A finished run can continue, so it needs its
Task until `gpsl run stop`.

**Test.** `test_task_error_ends_when_the_run_is_stopped`.

**Cost.** A leader that cannot load a stopped run's Task no longer hands over, so that run may get no final evaluation.
