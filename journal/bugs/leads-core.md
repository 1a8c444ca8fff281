# Leads in the consensus, the storage and the coordinator

| Lead | Outcome |
| --- | --- |
| EIO on a blob truncates a single replica's log, and similar reads | [Fixed](read-error-deletes-pack.md) |
| Seed 7100511 raises KeyError | [Fixed](missing-masking-key.md) |
| `run continue --epochs` near 2^53; a surrogate in an exception | Fixed: [1](epochs-overflow.md), [2](surrogate-metric-name-ends-replica.md) |
| A host lacks the committed `time_zone` | Not reproduced: `tzdata` is a dependency. By reading, a zone that only a newer `tzdata` has would still end an older host's leader. |
| Full disks, failing chain writes, a follower without the Task, a read-only disk, repeated attempts, repairs for a removed replica | [Fixed](replica-host-errors.md), with simulated tests only |
| A stale `RunLeader` proposes into a successor | [Fixed](divergence-in-trial-crashes-leader.md) |
| Trial runs with 4 s timeouts stall | Not reproduced in one run of 9 minutes with 100 clients, a failed trial and a load of up to 180. It still committed when it was interrupted, but had fallen from 26 to 8 steps/s during repeated timeouts. |
| A queued error drops a used sample | [Fixed](queued-error-drops-used-sample.md) |
| `--leave` after a timeout | [Fixed](leave-after-timeout-is-unrecorded.md) |
| The audit's draw of substitutes | [Bounded](substitute-draw-spins.md). With half of 30 million samples leaving 460 planned windows, the audit of a generated ledger passes in 256 CPU seconds. |
| The drop guard forgets a returned client's missed samples | Reproduced, and [fixed](guard-forgets-missed-samples.md) |
| An unseeded generator in `__getitem__` holds a failover's sealed windows | Not reproduced: a client refuses such a dataset when it loads it (tests/replica/trainer/test_task_state.py). By reading, a generator that affects none of the probed loads would hold a window whose input it changes, as any changed input must. |
| Two sums after a client's disk loss | [Fixed](../decisions/failover-and-departure-skip-client-update.md); the simulation has no exemption |
| The leader's memory | Two violations were fixed: [1](frozen-weights-exceed-leader-memory.md), [2](validation-exceeds-leader-memory.md). The X-ray run was not repeated, and pacing has not run on a physical network. |
| A stopped run's dropped count depends on timing | Reproduced, and [fixed](early-stop-drops-depend-on-timing.md) for early stopping |
| A corrupt chain file ends the leader | Reproduced, and [fixed](corrupt-chain-ends-leader.md) |
| Another cluster's directory recovers alone | [Fixed](foreign-single-voter-recovers.md) |
| A pair that 0.3.0 grew leads alone | [Fixed from its first start after the upgrade](wiped-replica-leads-alone.md) |
| Histories that 0.3.0 merged | [Fixed](merged-history-joins.md) |
| A new leader learns of a second host late | [Fixed](new-leader-misses-second-host.md) |
| A departure with hundreds of open windows | Reproduced, and [fixed](reselection-blocks-leader.md) |
| A discard drops present clients' samples | [Reduced](drop-discards-unaffected-windows.md). The rest is necessary if no two different sums may share a sample. It needs an operator's command, and the status and the audit count it. |
| A sealed window postpones a departure | Necessary: that departure would give a second sum or a partial step. The status names the client after its timeout. |
| A test lets packs with a referenced blob stay | [Intended](paused-backup-lacks-blobs.md). It now allows one pack, and none after the blob's release. |
| The test of a restart's reads has 3 replicas | [Intended](single-replica-ignores-damage.md). A second test limits a single replica to one read of each old segment. |
| A second sum after an upgrade, if a Task without a scheduler derives its rate from `training_settings` | Reproduced: a continuation changes the second inherited window's activation gradients, and its seal still matches. [Fixed](upgrade-gives-second-sum.md). |
| A second sum after an upgrade, if a client from a stale backup reports alone | Reproduced: its count unseals the summed windows, and a revocation then applies without a discard. [Fixed](upgrade-gives-second-sum.md). |
| A compacted `SkipBackward`, once the schedule has ended the client half's training | [Not reachable](upgrade-commits-partial-steps.md): the log is never compacted. |
| A `SkipBackward` in a run that finished before the upgrade | Reproduced: the continuation's first window stays without a backward phase. [Fixed](upgrade-commits-partial-steps.md). |
