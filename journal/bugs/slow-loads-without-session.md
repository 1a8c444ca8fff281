# Loading timed a healthy client out if it had no session

Case `slow_loads_without_session`, the rest of [boundary-restart-times-out-slow-load](boundary-restart-times-out-slow-load.md).

**Symptom.** Several `load_dataset` calls shared one `departure_timeout_s` after a failover, under `--max-bandwidth`, or after a
problem. A search for a boundary step's samples counted as no progress.

**Cause.** The report needed the session and the event loop, which the loads block.

**Fix.** For each heartbeat interval of completed loading, the client dials the replicas from another thread, and waits until the leader
has the report. A gateway accepts it from any admitted connection. Validation loads and the samples of a search count too, and an inventory
keeps its search's result for a repeated request. Loads after a problem count, but are revoked if another problem follows, so a
client that keeps failing gets one timeout as before. The limit of 5 further timeouts stays.

Rejected: loading on a worker thread. A dataset's SQLite connection, for example, belongs to the thread that opened it.

**Test.** tests/client/test_load_reports.py and tests/replica/coordinator/test_load_time.py. Two tests were replaced: a search must now be reported
instead of being short, and the client that gets no more time now reports a problem after each load.

**Cost.** One TLS handshake with each replica for every 10 s of loading, outside the bandwidth limit. Without a leader, each report waits 10 s.
