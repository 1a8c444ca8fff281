# A removed replica could fill a gateway's memory

**Case:** `removed_replica_fills_gateway_memory`, found by an independent test of the security. Eight connections with a removed replica's certificate held 800 MiB.

**Cause.** Every replica certificate raised the frame limit to 128 MiB, and membership was tested only after a whole frame.

**Fix.** Only a member of the committed set gets that limit. Its connections are aborted when its removal commits.

**Test.** `tests/replica/gateway/test_replica_authority.py`. **Cost.** None.
