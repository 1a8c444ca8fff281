# A failed deletion left a revoked clinic's rows on the disk

Case `failed_row_deletion_is_not_retried`, found by an independent test of the row store.

**Symptom.** After one `unlink` failed, or the disk stalled for 30 s, all files of a revoked client stayed. The status showed an empty store.

**Cause.** The first error ended a gateway's batch, which was then reported as done. A replaced gateway lost its queued deletions too.

**Fix.** A gateway answers each deletion with the files that failed. The coordinator keeps every deletion until it is confirmed, repeats
the failed ones every 2 s, and shows them as the replica's problem. It forgets a deleted stream's key at once.
In a stream that is still in use, a repetition reserves the blocks first, and spares those that were stored again.

Two simpler designs were rejected. A retry in the gateway dies with it, and could erase newer rows. Keeping the blocks reserved until their
deletion succeeds would stop training on a failed disk.

**Failed attempt.** The first version left the disk's test file behind in 2 of 150 simulated seeds. It now takes the same path.

**Tests.** tests/simulations/cluster/test_store_copies.py, and tests/replica/gateway/test_row_blocks.py.

**Cost.** One more local message for each batch of deletions, not measured. A file of an earlier process that cannot be deleted
at the start is tried again only at the exit. Its key no longer exists.
