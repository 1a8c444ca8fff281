# A client that was dropped and added during one inventory round was not asked again

No case. Found by the cluster simulation with `--remedies`, whose operator had to drop a healthy client.

**Cause.** [Kept inventory requests](../../src/gpsl/replica/coordinator/epoch/inventory_requests.py) are sent once in a session. The round ignored the answer of the dropped client,
so its request stayed pending. After `gpsl clients add`, the round awaited it for the whole timeout, and the epoch opened without it.

**Fix.** Such an answer ends its request, so the client gets a new one.

**Test.** `test_client_that_answers_while_it_is_dropped_is_asked_again_after_its_readmission`. **Cost.** None.
