# Added samples cost a client the next epoch

Case: `added_samples_drop_client_for_next_epoch`. Found by an independent test of the sampling.

A client without sample ids restarted with more samples, departed, and reconnected after each offer to return that it
could not accept. The next epoch opened during a reconnection. The cause, the fix and the test are those of
[failed-trial-drops-connected-client.md](failed-trial-drops-connected-client.md).

Awaiting the client was not enough: each refused offer ended its session before its 12 s inventory did, and the round
timed out. A client that may refuse now gets its offer after its inventory.
