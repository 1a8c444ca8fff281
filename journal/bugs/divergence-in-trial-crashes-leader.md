# A divergence in a trial ended the leader

Case `divergence_in_trial_crashes_leader`, found by an independent test of the coordinator.

**Symptom.** The leader exited with an AssertionError before the successor committed.

**Cause.** Three paths abandon a run, and only one of them discarded its `RunLeader`, which then proposed into the
successor.

**Fix.** Every event reaches the `RunLeader` through `Coordinator._call_run_leader`, which retires it as soon as the
proposed run has changed.

**Test.** `test_queued_pause_reaches_the_successor_of_a_diverged_trial` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
