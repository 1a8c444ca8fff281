# Restarted clients of millions of samples stalled twice for over a minute

**Open: the cause is not proven.** `test_faults_at_every_change_of_the_schedule_leave_the_weights_identical[2]` exceeded its 375 s once, on an unreleased branch with speed changes,
with about four runnable threads for each core, while another job allocated and freed 20 GB. Two gaps of 88 and 76 s each followed a kill of all clients, and ended by themselves.

In the first, the ledger's timers show that the leader awaited the forward rows of all three clients. They arrived after 70, 80 and 85 s, in the order of the clients'
16, 6.4 and 3.2 million samples. The three share one host process.

| Guess | Finding |
| --- | --- |
| The trainer's new helper threads | Wrong: the trainer had no rows. |
| The pacer's limit collapsed | Wrong: loopback connections are not paced. |
| A lost wake-up in the new TLS stream or in the gateway's wait for replies | No evidence. That wait is off for large replies. Four runs under the same load had no gap above 18 s. |
| The sample order of a restarted client | It takes about 2 s for 16 million samples, as before, and touches 0.6 GB of new memory. On this virtual machine, the first touch of 2 GiB took 0.5 to 5.1 s in three consecutive tries. |
| [Repeated inventories](returns-repeated-every-inventory.md) | Wrong: the run has one epoch, and the gaps are far below the timeout that a departure or a return needs. |
| A [starved row request](early-upload-request-was-starved.md) or a [stale announcement](deposed-leader-announced-an-ended-run.md) | Wrong for the first gap: the leader awaited forward rows, and no replica was stopped. |

The sample order fits the order of the replies, but needs page faults that were 40 times slower than any that was measured. The test was not changed.

## Attempts to reproduce it

Both ran the test's workload on release 0.5.0, with three replicas. A thread in the client host sampled its stack, CPU time and memory every 0.25 s.

| Conditions | Kills of all clients | Longest commit gap |
| --- | --- | --- |
| 20 cores of a machine with a load average of 70 to 95 on 32 cores | 6 | 3.9 s |
| All processes on 2 cores, beside a job that allocated and freed 4 GiB in a loop | 8 | 4.5 s |

No sample order took more than about 1.3 s, and no client was refused as a second process. The host's memory grew from 0.7 to 1.8 GiB over the 8 restarts, so each restart does touch new pages.
The other job needed 0.3 to 11.1 s for its 4 GiB, which is still too fast to explain the gaps. The kernel counted no direct compaction. The job of 20 GB was not repeated, because the machine was shared.
No test shows the stall.

Not examined: the gaps are also near the 90 s of a [former defect](dead-upload-holds-commit.md), in which a client's connections silently lost its uploads.
