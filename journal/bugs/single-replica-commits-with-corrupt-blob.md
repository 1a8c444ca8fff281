# A single replica committed further steps with a corrupt checkpoint

**Case:** `single_replica_commits_with_corrupt_blob`, found by an independent test of the storage. The replica led for 30 s, and then asked for a restore, which discards the steps of that time.

**Cause.** A start skipped all but the newest two large blobs, even without a peer that could repair them later.

**Fix.** The only voter verifies every referenced blob at its start.

**Test.** `test_a_single_replica_verifies_every_blob_before_it_starts`. **Cost (not measured).** Its start reads every kept checkpoint.
