# The row store's speed

## Problem

With rows of 31.8 kB and a state of 300 MB, the targets are 20,000 rows/s stored and copied, 50 steps/s, a leader whose memory does not
grow with the store, and commits within 5 s of the loss of the leader. `benchmarks/run row_store` measures them.

## Roofline

One core of an AMD EPYC virtual machine: AES-GCM 5.6 GB/s, a copy 6.6, a write to the page cache 2.1, a cached read 10, SHA-256 1.0. Its disk writes 1.7 GB/s.

| Resource | Need | Limit |
| --- | --- | --- |
| Leader's link | 5.1 Gbit/s in and out for 20,000 rows/s. 3.5 more out for the states of 50 steps/s in windows of 68. | 39,000 rows/s at 10 Gbit/s |
| Leader's gateways | Four AES passes, a write, a read and about eight copies: 2.5 s for each GB | 1.6 cores for 20,000 rows/s |
| A disk for each replica | 0.64 GB/s of rows, and 0.22 of states | 46,000 rows/s |
| One disk for all three, as in the benchmark | Each row twice, and each state three times | 27,000 rows/s without training, and 16,000 beside 50 steps/s |
| Trainer | 64 MB of float32 values to decode in each step, and a copy of the state in each window | About 75 steps/s on one core |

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
| Each gateway keeps at most 32 MiB dirty, and writes back its oldest file beyond that | The gaps. `O_DIRECT` would need aligned blocks, and would make the copy and the trainer read every row from the disk. |
| The copy is [paced by TCP's round trip](row-store-faults.md#pacing-the-copy) | The copy's backlog |
| Reads have their own thread | They waited behind up to 512 MiB of uploads. |
| Encryption moved from the disk thread to the event loop | Futex calls and task switches were 15% of a gateway's samples, and then 10%. |

## Separate machines

One machine leaves two questions open:

1. On loopback, uploads are not paced and the copy has no queue. Do they fill a link of 1 Gbit/s, without causing an election?
2. A killed process resets its connections, and a lost machine does not. Do commits still resume within 5 s, with the same weights and no client?

The smallest cluster for both has three replicas and one machine for the clients.
