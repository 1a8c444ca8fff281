# Connections that are all dead towards the replicas hold a commit (open)

**Case:** `dead_upload_holds_commit`, found by an independent test. A proxy discards the uploads of one client's established connections. New connections work. A commit waits for 57 to 90 s instead of about 6.

**Cause.** `ReachabilityMonitor` asks a client to reconnect only if a follower hears it. Here none does, so the client looks down or busy. The replicas' bytes still arrive, so the client's silence timer does not expire.

**Attempt.** A follower whose probes got no answer for 6 rounds asked the client to replace the connection to that follower. It then heard the client, and the usual request replaced the leader's connection. The simulated commit gap fell from 86 s to under 10 s.

It was not adopted: a busy client, or one with over 2 s of uplink queue, does not answer either, and would lose working connections to the followers. That effect was not measured.

**Untried.** Let the client open an additional connection, and replace the old ones only if a follower hears the new one but still not the old.

**Test.** `test_connections_that_are_all_dead_only_towards_the_replicas_are_replaced`, marked `xfail`.
