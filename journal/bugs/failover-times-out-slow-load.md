# A failover timed out a client during one slow load

Case `failover_times_out_slow_load`, found by an independent test of failovers.

**Symptom.** With a 15 s `load_dataset` and a 20 s timeout, a failover made a healthy client depart, and the epoch opened without it.

**Cause.** The client loaded again for the new leader's inventory request. The first call's report went to the dead leader, so both calls shared one timeout.

**Fix.** Load reports [need no session](slow-loads-without-session.md).

**Test.** `test_loads_have_separate_timeouts_after_an_event_ends_the_session` in tests/simulations/cluster/test_slow_loads.py.

**Cost.** None beyond that fix's. The client still loads twice.
