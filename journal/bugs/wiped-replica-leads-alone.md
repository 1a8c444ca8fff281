# A former single replica replaced the cluster with an empty one

**Case:** `wiped_replica_leads_alone`, found by an independent test of the consensus, after a change from 1 replica to 2.

**Cause.** The first bundle names only replica 0. On an empty directory, that replica polled nobody and elected itself.

**Fix.** No replica can tell this from a first start while the other is unreachable, so a change that keeps a single replica in a larger set is
refused; it must get another address, and so another id. For clusters that 0.3.0 changed, a replica without known peers waits 2 election
timeouts, and recovers from any replica that connects. If none does, it still leads alone, but the other [keeps its log](override-reuses-term.md).
Installing the bundle that the change wrote removes that risk.

**Tests.** `test_an_earlier_set_must_not_become_a_minority`, `test_a_former_single_replica_on_an_empty_disk_recovers_from_the_added_one`.

**Cost.** A single replica leads 0.8 s later.

**The bundle.** That remedy was easy to miss. A replica whose checkpoint has more voters than its bundle now writes them to the bundle when it
starts, and refuses to start if it cannot (`test_bundle_of_a_former_single_replica_gains_the_added_voter`). No fix exists for a directory that is
lost before that start: the bundle, the empty directory and the silence are exactly those of a new single replica, which must lead. It has an `xfail` test.

**In 0.5.0.** The two starts do differ in one respect: no new cluster has a bundle from before 0.4.0. Such a bundle with a single replica now starts on a
directory without a log only with `--new-ledger`. Both releases write bundle format 2, so `has_independent_seeds` in the bundle's settings distinguishes them.
The consensus code cannot see that, so a test of `gpsl coordinator` in tests/deployment/test_roster.py replaces the `xfail` test. A backup from before the
growth, with the bundle of that time, is a complete cluster and still starts.
