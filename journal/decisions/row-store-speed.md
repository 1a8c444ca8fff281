# The row store's speed

## Problem

With rows of 31.8 kB and a state of 300 MB, the targets are 20,000 rows/s stored and copied, 50 steps/s, a leader whose memory does not
grow with the store, and commits within 5 s of the loss of the leader. `benchmarks/run row_store` measures them.

## Roofline

One core of an AMD EPYC virtual machine: AES-GCM 5.6 GB/s, a copy 6.6, a write to the page cache 2.1, a cached read 10, SHA-256 1.0. Its disk writes 1.7 GB/s
to one file, but 1.0 GB/s to 900, and punching a written range takes 1 ms (both under other load).

| Resource | Need | Limit |
| --- | --- | --- |
| Leader's link | 5.1 Gbit/s in and out for 20,000 rows/s. 3.5 more out for the states of 50 steps/s in windows of 68. | 39,000 rows/s at 10 Gbit/s |
| Leader's gateways | Four AES passes, a write, a read and about eight copies: 2.5 s for each GB | 1.6 cores for 20,000 rows/s |
| A disk for each replica | 0.64 GB/s of rows, and 0.22 of states | 25,000 rows/s at 1.0 GB/s |
| One disk for all three, as in the benchmark | Each row twice, and each state three times | 16,000 rows/s without training, or 34 steps/s |
| Trainer | 64 MB of float32 values to decode in each step, and a copy of the state in each window | 63 to 91 steps/s, measured on rows that were already stored |

## First measurement

Single runs on an idle machine with 32 cores, with 900 clients and 3 replicas.

| Run | Result |
| --- | --- |
| A store of 2 GB | 57.5 steps/s, longest commit gap 1.5 s |
| A store of 16 GB | Uploads ran at over 30,000 rows/s, but the copy fell 12 GB behind. Commit gaps of 13 and 21 s. |
| 8 GB, steps of 60 ms, leader lost | Gaps of 7 and 8 s before the loss. Commits resumed after 6.2 s with windows of 68 steps, and after 4.1 s with 24. |

The gaps came once the store had stopped growing. The kernel then wrote back its dirty pages at once, and the states' fsync waited behind them.

## Changes

| Change | Reason |
| --- | --- |
| The gateways write their oldest rows back themselves | The gaps. `O_DIRECT` would need aligned blocks, and would make the copy and the trainer read every row from the disk. |
| The copy is [paced by TCP's round trip](row-store-faults.md#pacing-the-copy) | The copy's backlog |
| Reads have their own thread | They waited behind up to 512 MiB of uploads. |
| Encryption moved from the disk thread to the event loop | Futex calls and task switches were 15% of a gateway's samples, and then 10%. |

The changes were measured only together.

## Second measurement

At a03e67fb, each gateway kept 32 MiB dirty. Three runs alternated with 0.4.0, which has no store, so its clients upload each window in memory.
All audits passed, and nothing was dropped.

| Figure | Runs | Target |
| --- | --- | --- |
| 0.4.0, steps/s, with the pipeline's filling | 43.6, 53.7, 54.0 | |
| Store of 16 GB, steps/s while clients upload | 31.4, 26.3, 28.7 | 50: **missed** |
| Its longest commit gap | 4.0, 5.9, 5.3 s | |
| Steps/s on stored rows | 72, 63, 91 | 50 |
| Rows/s stored before the first step, from a cold start | 14,300, 13,500, 17,100 | |
| Of these, also copied | 11,800, 9,000, 8,500 | 20,000: **missed** |
| Leader's peak memory with 9 to 11 GB stored | 8.6, 7.6, 7.8 GiB. 0.4.0: 9.0, 8.4, 8.8. The first measurement had 9.5 with 2 GB, and 9.1 with 16. | No growth |
| Commits resume after the leader and its disk are lost, with all clients off | 3.5, 2.3, 3.5 s | 5 s |

The gaps shrank, but the rates fell to the limit of the one disk. The first measurement had exceeded that limit only because the page cache
still held the rows. Forcing every row to the disk also makes a small store pay for rows that are deleted seconds later.

So the gateways now write a range back only after 2% of the machine's memory has been written since. A store below that size needs no disk
bandwidth, as in the first measurement's 57.5 steps/s. **This last rule has not been timed on an idle machine.** A larger store stays bound by the disk.
Showing 20,000 rows/s needs a disk for each replica and links of 10 Gbit/s, which no available machine had.

## Separate machines

One machine leaves two questions open:

1. On loopback, uploads are not paced and the copy has no queue. Do they fill a link of 1 Gbit/s, without causing an election?
2. A killed process resets its connections, and a lost machine does not. Do commits still resume within 5 s, with the same weights and no client?

The smallest cluster for both has three replicas and one machine for the clients.

They had 4, 4, 4 and 6 cores, with 300 clients 40 ms away, at 0a2a00e5. Traffic was tunnelled on those cores, and machine speed varies by up to 2x.
Each figure is from one run. Every audit passed.

| Run | Result |
| --- | --- |
| X-ray rows, each replica limited to 1 Gbit/s | 3,570 rows/s, which is 91% of the link. The copy fell 1.4 GB behind, and caught up beside the states. The only change of leader preceded the first upload. |
| X-ray rows, without a limit | 2,240 rows/s stored and 1,760 copied. Why that is slower is unknown: the pacer may take the tunnels' delays for a queue. |
| The leader's machine destroyed at step 288 of 469, all clients off | The weights of a run without a store, but commits resumed after **25 s** |
| Synthetic rows, 10 million samples | 690,000 rows/s stored and 530,000 copied |
| The leader's machine destroyed at step 36,096 of 39,063, all clients off | The weights of a run without a store. Commits resumed after 1.6 s. |

The 25 s were transfers at 40 to 120 MB/s, because the follower that won had no rows, and the other lacked the newest state:

| Part | Time |
| --- | --- |
| Election | 0.5 s |
| The other follower fetches the last state | 7.4 s |
| The new leader fetches three windows, and restores its trainer | 8 s |
| It trains one window, and replicates its state | 9 s |

Not built: fetching the first window before the next two, which would save about 3 s here, and letting the backup win the election.
