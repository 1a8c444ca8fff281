# Slow replication prevented every validation

Case `slow_replication_starves_validation`, found by the independent history check.

**Symptom.** With a state of 39 MB and disks of 40 MB/s, no checkpoint had a result.

**Cause.** An evaluation began only while no entry was uncommitted, which never happens if commits are the bottleneck.

**Fix.** It begins on the newest committed checkpoint that no proposal has released or evaluated.

**Test.** `test_committed_checkpoint_is_evaluated_while_later_windows_replicate` in
tests/replica/coordinator/test_evaluation.py.

**Cost.** None.
