# A client that is lost together with the leader holds its sealed window (open)

Found by a review of the manual. Training waits until that client returns. After its timeout, the status names `gpsl run accept-loss`, which drops the window's samples of all clients.

**Cause.** The new leader cannot know whether its predecessor has read the window's sum. A second sum without the lost client's rows would reveal them, and the same sum needs that client.

| Option | Verdict |
| --- | --- |
| Replicate the masked sum with the seal | The key is requested only after the seal. If its holder is the lost client, the sum stays unreadable. |
| Replicate the key too | The old leader has the key before that entry commits, so the same case remains for one round trip. It also stores a readable gradient sum on every replica, for each window. |
| Discard the window without an operator | Healthy clients would lose samples on nobody's order, as the [decision](../decisions/failover-and-departure-skip-client-update.md) rejects. |

None was built. The first would cover the loss of any client but the key holder, and is a new protocol.

**Test.** `test_client_that_is_lost_together_with_the_leader_departs_without_an_operator`, marked `xfail`.
