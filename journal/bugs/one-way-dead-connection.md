# A connection that was dead in one direction held training for 40 s

**Case:** `one_way_dead_connection`, found by an independent test of the clients.

**Cause.** The client answered the followers' probes with a heartbeat to every replica, so the leader heard it, although none of the leader's bytes arrived.

**Fix.** The leader probes too, and the client skips a replica from which nothing has arrived for 3 s. The usual request to reconnect follows.

An answer to the leader's own probe would be simpler, but that probe may wait behind a download, and a slow downlink would then
[reconnect for ever](slow-uplink-reconnects-forever.md). For the same reason, the client asks the kernel when the last segment arrived.

**Test.** `test_connection_that_is_dead_only_towards_the_client_is_replaced`. **Cost.** A download that stops completely for about 6 s starts again.
