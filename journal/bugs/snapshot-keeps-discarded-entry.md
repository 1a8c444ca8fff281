# A snapshot kept an entry that an override had lost

**Case:** `snapshot_keeps_discarded_entry`, found by an independent test of [the fix for other histories](override-reuses-term.md). The replica
joined with the cluster's log but its old roster, and answered from that when it led.

**Cause.** A snapshot can be ahead of the commit index in the consensus directory, so an applied entry was overwritten as an uncommitted one.

**Fix.** The subscription names the snapshot's term and nonce, and so proves the commit: the replica stays out. If the entry is already gone, as
after an override discards a gap, the replica exits with a message, and its next start rebuilds the state.

**Test.** `test_a_lost_entry_whose_commit_only_the_snapshot_records_is_detected`. **Cost.** One restart in that last case.
