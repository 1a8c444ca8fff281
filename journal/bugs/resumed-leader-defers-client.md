# A resumed leader deferred a healthy client

**Symptom.** In seed 111010870 of the cluster simulation, a leader that had been suspended deferred a client that was still reconnecting.

**Cause.** Only a client that had never joined this leader got 7 heartbeat intervals to connect. But clients also give up a suspended leader.

**Fix.** No client is deferred for 7 intervals after a gap of more than 2 between the leader's ticks. The existing rule for pauses, a tenth of
`departure_timeout_s`, did not fit: with a timeout of 2 hours it is 720 s, and clients disconnect after 40 s.

**Test.** tests/replica/coordinator/test_resumed_leader.py. With 0.4.0, all 10 seeds defer after about 3 intervals.
