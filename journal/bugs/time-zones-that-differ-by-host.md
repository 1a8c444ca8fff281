# A time zone meant other times on another host, or crashed a leader

Case: `localtime_zone_drops_client`, `unknown_time_zone_crashes_new_leader`. Found by an independent test of policies and hours.

**Cause.** Each host resolved a zone's name by itself, and only the first host checked it. `localtime` is another zone on each host.

**Fix.** A policy, `run start` and `run set` refuse `localtime` and unknown zones. A replica that lacks the run's zone votes but does not train, like one with another build. A client whose zone the leader cannot resolve never times out, and the status says so.

**Cost.** If such a client is dead, the run waits until the operator drops it.

**Tests.** `test_zone_that_is_unknown_or_differs_between_hosts_is_refused` in tests/test_training_hours.py, and `test_replica_without_the_time_zone_does_not_train_until_the_zone_changes` in tests/replica/coordinator/test_task_preparation.py.
