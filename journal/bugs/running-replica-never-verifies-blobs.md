# A running replica never verified its blobs

**Case:** `running_replica_never_verifies_blobs`, found by an independent test of the storage. One fault on each disk, minutes apart, destroyed all copies of a checkpoint.

**Cause.** The background verification only drained the list of blobs that the start had skipped.

**Fix.** It cycles over all referenced blobs. It evicts each from the page cache first: its own reads would otherwise keep the pages cached, and hide the disk's damage.

**Test.** `test_each_blob_is_verified_again_and_again`. No test corrupts a real disk below its page cache.

**Cost (not measured).** Each replica reads one blob every 10 election timeouts, and at most 64 MiB in that time on average. A failover may read the last state from the disk instead of the cache.
