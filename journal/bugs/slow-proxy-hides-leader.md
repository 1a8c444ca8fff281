# A slow proxy hid the leader

Case `slow_proxy_hides_leader`, found by an independent test of the clients' networks.

**Symptom.** With one follower down and 3.5 s for each CONNECT, every command failed.

**Cause.** The dead replica's error started the limit of 3 s for the others.

**Fix.** That limit applies only once a replica has answered.

**Test.** `test_unreachable_replica_does_not_end_the_wait_for_slow_ones` in tests/deployment/test_operator.py.

**Cost.** If no replica answers and one is silent, a status takes 15 s instead of 3.
