# One corrupt blob stopped a frozen run

**Case:** `corrupt_published_weights_hang_leader`, found by an independent test of the row store. A new leader retried a read without end, although two peers had the blob.

**Cause.** After a failed read, the coordinator asked the consensus process to verify a fixed list of digests, which lacked the published weights.

**Fix.** `BlobError` has the digest of the failed read, and that one is verified. The list remains only for the trainer's errors, and the cyclic verification covers every other blob.

**Test.** `test_leader_reports_the_blob_that_it_cannot_read`. **Cost.** None.
