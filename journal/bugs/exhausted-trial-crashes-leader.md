# A trial without samples ended the leader

Case `exhausted_trial_crashes_leader`, found by an independent test of the coordinator.

**Symptom.** After a drop of most samples, the leader proposed the successor twice and exited.

**Cause.** That of [the divergence in a trial](divergence-in-trial-crashes-leader.md).

**Fix.** The same.

**Test.** `test_trial_without_samples_is_abandoned_once` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
