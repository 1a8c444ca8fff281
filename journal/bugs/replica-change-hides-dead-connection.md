# Changes of the replicas kept a dead connection open

Case `replica_change_hides_dead_connection`, found by a sweep of the cluster simulation (seed 41001008 of
`run_change_seed`).

**Symptom.** A healthy client timed out, after its connection had died towards the leader only.

**Cause.** A gateway sends no heartbeat to a silent client, so that the client reconnects. It still sent each new set of
replicas, and each restarted the client's timer.

**Fix.** It closes a silent connection after that message, which a paused client still needs.

**Test.** tests/replica/coordinator/test_silent_sessions.py.

**Cost.** None.

Paced requests that were queued before the silence had the same effect (seed 42004082 of `run_with_outages`). The gateway now aborts such a connection.
