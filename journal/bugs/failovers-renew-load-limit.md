# Repeated failovers postponed a loading client's departure without bound

Suspected in a review of the timeouts, and shown on real processes.

**Symptom.** With a timeout of 10 s, a load of 8 s and a failover every 5.7 s, the client loaded again for each leader. It held training for all 150 s and 25 failovers of the test.
A hung load sends no report, and that client departed within 24 s.

**Cause.** Each leader granted `MAX_LOAD_TIMEOUTS` anew.

**Fix.** `RecordTimers` carries the excluded load time. A load that reduces only an inherited wait counts too.

**Test.** `test_failovers_do_not_renew_the_limit_of_the_excluded_load_time` in tests/replica/coordinator/test_timeouts.py.

**Cost.** One more field in ledger format 5. A healthy client departs if no term outlasts its load for 6 timeouts.
