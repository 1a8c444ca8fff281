# Dropping one client timed out another during one slow load

Case `drop_times_out_slow_load`, found by an independent test of operator commands.

**Symptom.** With an 18 s `load_dataset` and a 20 s timeout, `gpsl clients drop` made another, healthy client depart.

**Cause.** A departure restarts the inventory round, and the new request ends the silent client's session. The first call's report
was lost, so both calls shared one timeout.

**Fix.** Load reports [need no session](slow-loads-without-session.md).

**Test.** `test_loads_have_separate_timeouts_after_an_event_ends_the_session` in tests/simulations/cluster/test_slow_loads.py.

**Cost.** None beyond that fix's. The client still loads twice.
