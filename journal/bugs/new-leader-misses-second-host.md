# A new leader learned of a second host too late

Case `new_leader_misses_second_host`, found by the fix of second-host-drops-samples.md.

**Symptom.** If a second host with an incomplete copy joined a new leader first, its missing files were dropped at once.

**Cause.** Only the previous leader's memory had the conflict.

**Fix.** A process says in `Join` when it was last refused in favour of another. A leader that has seen no process of
that client continues the conflict from then.

**Test.** `test_new_leader_learns_of_the_first_process_from_the_refused_one`,
`test_refused_process_tells_the_next_leader`. It has not been shown on real processes.

**Cost.** The wait for an unreadable sample after an overlapping restart now survives a failover.
