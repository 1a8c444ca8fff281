# Followers with full disks copied and deleted the store in turns

Case `full_disks_repeat_row_copy`, found by an independent test of the [deletion of further copies](third-copy-of-rows.md), which caused it.

**Symptom.** With equal disks that the store filled, the backup changed 12 times in 30 s, and the copy was complete for 1 to 2 s each time.

**Cause.** The leader preferred a follower without a disk problem, and the copy itself fills a disk. The former backup then deleted its rows, and was preferred again.

**Fix.** Each inventory has the disk's capacity, which does not depend on the rows that it holds. A disk problem disqualifies a follower only if
its capacity is below the largest one by more than an eighth plus 4 MiB. The margin covers the file system's overhead.

**Test.** `test_full_backup_is_replaced_only_by_a_follower_with_a_larger_disk`.

**Cost.** One more field in the inventory. A full backup stays although another follower could hold up to that margin more.
