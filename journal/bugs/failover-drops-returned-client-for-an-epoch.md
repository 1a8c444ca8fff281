# A failover cost a returned client an epoch

Case: `failover_drops_returned_client_for_an_epoch`. Found by an independent test of the sampling.

The leader was killed while a client that was back answered the inventory request. The new leader had no session with it
yet, and opened the epoch at once. The cause, the fix and the test are those of
[failed-trial-drops-connected-client.md](failed-trial-drops-connected-client.md).
