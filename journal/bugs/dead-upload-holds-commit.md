# Connections that were all dead towards the replicas held a commit

**Case:** `dead_upload_holds_commit`, found by an independent test. A proxy discards the uploads of one client's established connections. New connections work. A commit waited for 57 to 90 s instead of about 6.

**Cause.** `ReachabilityMonitor` asks a client to reconnect only if a follower hears it. Here none does, so the client looked down or busy. The replicas' bytes still arrived, so the client's silence timer did not expire.

**Fix.** Only the client knows that it has answered. Each `Probe` has the bytes that the gateway has received on that connection. If that count stays constant through 4 s of answered probes, the client replaces its connection to the leader. On real processes, training continued after 5.4 s. A single replica now probes too, and took 5.6 s.

**Cost.** One more field in `Probe`, which clients of 0.5.0 ignore, so they keep the bug. Other traffic that queues a client's uplink for over 4 s costs it a reconnection and its open passes. Each one doubles that timeout for an hour.

**Failed attempt.** A follower whose probes got no answer asked the client to replace the connection to that follower. A busy client does not answer either, and would have lost working connections.

**Tests.** `test_connections_that_are_all_dead_only_towards_the_replicas_are_replaced`, and tests/client/test_reconnection.py.
