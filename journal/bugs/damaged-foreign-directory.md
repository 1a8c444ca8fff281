# Another cluster's damaged directory was accepted

**Case:** `damaged_foreign_directory`, found by an independent test of the consensus. With its first record corrupt, the directory joined, led and ruined the other logs.

**Cause.** The check of the initial roster stopped at the first invalid record, and nothing else tied a log to its cluster.

**Fix.** The check skips the empty first entry. If the roster itself is damaged, the [term nonces](override-reuses-term.md) keep the replica out, and
a gap in its log discards none of its committed records.

**Tests.** `test_another_cluster_is_refused_although_its_first_record_is_corrupt`, `test_a_gap_in_another_history_discards_none_of_its_committed_records`, `run_history_seed`.
