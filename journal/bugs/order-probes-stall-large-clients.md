# The check of an epoch's order stalled large clients

Found by the timeout of `test_faults_at_every_change_of_the_schedule_leave_the_weights_identical`, before the check was released.
Three clients with 25 million samples stalled for about 25 s at each evaluation, and so after most failovers.

**Cause.** Around each later dataset call, a client fingerprinted rows at a fixed stride, so their number grew with its size.
The first guess, that the test's timeout was too short, was wrong: 0.3.0 took 2 to 8 s for the same faults.

**Fix.** It fingerprints about 1,024 rows at most. Test: tests/client/test_order_probes.py.

**Cost.** In a very large dataset, a shuffle that no list or array shows is less likely to be detected.
