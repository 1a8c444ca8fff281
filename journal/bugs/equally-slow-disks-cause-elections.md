# Equally slow disks caused elections

**Case:** `equally_slow_disks_cause_elections`, found by an independent test with large states. The leaders resigned in turn, about every 30 s.

**Cause.** A leader wrote the states of all its proposals concurrently, so its oldest entry was durable only with the last. A follower gets them one at a time, and so seemed faster.

**Fix.** Blobs of 1 MiB or more are written in order. **Cost.** Two large blobs of one entry no longer overlap their syncs.

**Test.** `test_leader_writes_large_blobs_one_at_a_time_as_a_follower_does`.
