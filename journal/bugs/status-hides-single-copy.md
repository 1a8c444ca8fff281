# The status hid that only one replica had the rows

Case `status_hides_single_copy_of_store`, found by an independent test of the row store.

**Symptom.** The status said that the copy lacked 0.0 MB while a new leader was still fetching. The next restart of the documented procedure lost the store.

**Cause.** It counted only the leader's blocks that the backup lacked. It also trusted a restarted backup's last inventory, and rounded 49 kB to 0.0 MB.

**Fix.** `uncopied_bytes` counts each usable block of any replica that the leader or the backup lacks. After an election, or when a follower's
link closes, the status names no backup until that follower has reported. The text says whether the copy is complete.

**Test.** `test_status_allows_a_restart_only_while_two_replicas_have_the_rows`.

**Cost.** After a follower's exit, the status has no `backup_id` and the metrics no `gpsl_prefetch_uncopied_bytes` for up to 10 s.
