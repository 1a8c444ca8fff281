# A backup of a paused replica lacked blobs

**Case:** `paused_backup_lacks_blobs`, found by an independent test of upgrades. Slow `tar` archives of paused replicas restored to a cluster without a leader.

**Cause.** 8 election timeouts after the last commit, blobs moved from their packs to new files, and the packs were deleted. A copy that had listed the directory before had neither.

**Fix.** A pack stays until a commit reuses it or its blobs are released, so an idle replica removes no needed file. A directory in which entries
still commit, such as those of an evaluation, cannot be copied file by file, so the upgrade steps also stop the replicas first.

**Test.** `test_a_slow_copy_of_an_idle_directory_has_every_blob`. **Cost.** A few packs of at most 1 MiB each stay on an idle replica.
