# A single replica discarded a confirmed step

**Case:** `single_replica_discards_committed_step`, found by an independent test of the storage. With its last records corrupt, the replica led with one step less, even after a clean exit.

**Cause.** Only a later record or the periodic `checkpoint` stored an entry's commit. Until then a corrupt record, or a corrupt blob of it, looked like a torn write.

**Fix.** The only voter stores its commit index in the file `commit`, and delivers only the entries that it covers. A start refuses a log that ends before that index, and changes no record.

**Rejected.** A write of `checkpoint` for each commit needs no new file, but two syncs and a rename, and it grows with the number of blobs. A write at exit does not cover a kill.

**Test.** `test_a_single_replica_never_takes_a_delivered_entry_for_a_torn_write`: a corrupt record, a truncated log and a corrupt blob, also after a change from 3 replicas to 1.

**Cost.** One more sync in each commit of a single replica, in place. Exact steps of 16 clients fell from 49.6 to 41.2 a second. Clusters with several voters pay nothing.
