# A failover omitted events from the log

Case `failover_omits_drop_from_event_log`, found by an independent test of the operator's commands.

**Symptom.** A drop that committed across a failover was in no replica's `gpsl.events`.

**Cause.** Only a replica that was proposing logged, and a new leader applies earlier entries before it proposes.

**Fix.** Every replica logs each event that it applies, with the entry's index.

**Test.** `test_follower_logs_events` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** A merged log has each event once for each replica, and again after a replay. The index identifies the copies.
