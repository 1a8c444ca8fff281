# A frozen run commits groups of windows

## Problem

A window was three things at once: the rows in the arena, the unit of training, and one replicated state.

- With 300 MB of state, finished windows queued for 12 to 30 s behind each other's states. The run made 14 to 18 steps/s, where the trainer alone makes 38.
- Each planned window reserved a state, and eight had to fit in memory. Above 512 MiB, windows fell to one step.
- Longer windows cannot fix that at ViT-B's sizes. A state of 1 GB takes 5 to 10 s to commit, which is 100 to 200 steps of 47 ms.
  Three open windows of that length hold 10 to 20 GB of rows.

## Options

| Option | Verdict |
| --- | --- |
| Lower the depth before the window | Removes the cliff, but the arena then bounds the commit interval: about 30 steps at ViT-B's sizes. It is what a run with only `pipeline_depth` now gets. |
| Predict each window's length from measured costs, and stream its rows in parts | The length must be known when the window opens, and every user of a window's rows changes. Not built. |
| One entry with a list of windows | Changes the ledger, the chain and the audit, and adds a link for each window. Not built. |
| **Short windows, and one ledger window for each group of them** | Chosen. The ledger already accepts any step count. No length is predicted: the next state is saved when it is due. |

The coordinator sends `SaveState` into the trainer's queue, between two windows. The trainer finishes a grouped window without a round trip.
The only format change is that the row checksum counts rows from the run's start, so that the checksums of consecutive windows add up.

Results must then not depend on where windows end. Three things did: NumPy's, Python's and private generators were seeded for each window,
the moving average was updated for each window, and a checkpoint fell on the end of a window. All three follow the step number now.
A frozen run with `ema_decay` runs no bursts for that reason, and its average costs one pass over the weights in each step. That cost is not measured.

Client layers that *finish* training keep one commit for each window. A continuation can train them again, and their seeds follow the window number.

## Questions for separate machines

On one host, five replicas share one disk and a loopback, so it cannot show what a state costs on a link.

1. With 300 MB and 1 GB of state, what share of the limit does a frozen run reach, before and after?
2. How long is it from a leader's SIGKILL under that load to the first commit of new steps?
3. Once states no longer queue, which process or link sets the rate?

## Method

Five replica machines and four client machines had 8 cores and 32 GiB each. 900 simulated clients ran in 28 processes, with their own TLS connections.
**Each step sleeps in place of a GPU:** 20 ms in `workloads/xray_prefetch.toml`, and 47 ms in `workloads/vit_size.toml`.
Rates are between a run's first and last commit. Every run passed its audit with the clients' records. The weights of these runs were not compared.
The runs used development commits, which included [state parts](state-parts.md) and [blob streaming](blob-streaming.md).

The machines were uneven and noisy. Their traffic passed through tunnels on their own cores.

| Limit | Measured |
| --- | --- |
| The trainer alone (`benchmarks/trainer_limit.py`), three machines | X-ray: 35.4 to 39.1 steps/s. ViT-B: 17.1 to 17.6. |
| One replica's link: in; out to four others | 5.9; 3.6 Gbit/s |
| One pair of replicas: one stream; four streams | 0.7 and 2.9; 1.5 and 4.3 Gbit/s (two pairs) |
| A disk, 12 GB with fsync, all five at once | 271 to 805 MB/s; 805 and earlier 550 on the usual leader |

The limit at X-ray sizes is the trainer. At ViT-B's sizes, a step brings 34 MB of rows and 6 MB of state to the leader's disk, which allows 14 to 20 steps/s.

## Results

The runs alternated between the releases. Each X-ray run of 0.7.0 had a later commit than the one before.

| Steps/s | 0.6.0 | 0.7.0 | Share of the trainer's own rate |
| --- | --- | --- | --- |
| X-ray, 300 MB, 3 replicas | 17.9, 14.1, 15.9 | 36.2, 34.5, 22.3, 30.6 | 95%, 90%, 58%, 80% of 38.3 |
| ViT-B, 1 GB, 5 replicas | 0.08 | 11.8, 10.0 | 67%, 57% of 17.5 |

**The target of 90% is met in two of four X-ray runs, and in no ViT-B run.** In the slower X-ray runs, the store had no lead, so the trainer waited for uploads.
The slowest had another machine as its leader, which took in about 1.5 Gbit/s. I did not measure that machine's link.

Where the time goes, from the first request to the last commit. The trainer's time includes the check of the Task.

| | X-ray, 0.6.0 | X-ray, best run | X-ray, last run | ViT-B, 0.6.0 | ViT-B, 11.8 steps/s |
| --- | --- | --- | --- | --- | --- |
| Steps; seconds | 1,768; 107 | 3,000; 94 | 3,000; 103 | 6; 102 | 1,200; 133 |
| The least time: the trainer alone | 46 | 78 | 78 | 0.3 | 69 |
| To the first commit | 12.3 s | 11.1 | 4.8 | 37.0 | 31.3 |
| The trainer has work | 57% | 95% | 85% | 32% | 72% |
| Otherwise it waits for | Queued states | | Uploads | Queued states | Uploads |
| Proposal to commit: 50%, 90%, last | 15.9, 29.7, 30.0 s | 2.7, 2.9, 3.5 | 2.1, 2.5, 2.7 | 43, 51, 53 | 7.5, 9.1, 9.1 |
| The leader's Mbit/s in; out | 897; 1,606 | 1,819; 1,127 | 1,899; 1,033 | 20; 2,153 | 2,069; 1,272 |
| Its disk: MB/s; busy | 185; 29% | 229; 22% | 249; 22% | 68; 4% | 332; 38% |
| Its cores; those of its gateways | 3.5; not kept | 4.2; 2.0 | 4.2; 2.0 | 2.3; 0.2 | 5.2; 2.6 |

Seconds from the leader's SIGKILL to the first commit of steps that its successor has trained. The killed replica started again 2 to 5 s later, with its log but without rows.

| | Ten kills | Target | Other elections |
| --- | --- | --- | --- |
| 300 MB, a kill every 25 s, first version | 4.7, 4.8, 6.5, 6.3, 2.0, 9.7, 7.5, 2.0, 10.2, 6.9 | 5 | 2 |
| The same, after the restarted replica's refill yielded to the commit | 4.3, 1.1, 4.0, 4.0, 2.2, **7.8**, 3.5, 1.6, **5.5**, 5.0 | 5 | 0 |
| 1 GB, a kill every 35 s | 7.3, 5.9, 6.5, 7.4, 6.0, 5.0, 8.0, 7.6, 5.2, 8.8 | 12 | 0 |

In 0.6.0, that took [22 to 26 s](baseline-0.6.0.md) with 300 MB. The first commit has only one step, so it flatters the recovery: over these runs, the rates were 16 and 2.7 steps/s.
Partitions, power losses and 30 ms between the replicas were not measured.

On one loaded host, in single runs with a tiny model: 60 short epochs made 169 steps/s instead of 106. `checkpoint_interval_steps = 3` made **343 instead of 881**, because each checkpoint is now a commit of its own.

## What each change gained

| Change | Gain |
| --- | --- |
| Groups, with state parts and streaming | 17.9 to 36.2 steps/s at X-ray sizes. They were not measured apart on separate machines. |
| A disk reserve of 4 states instead of 16, and an exact size for the benchmark's state | The reserve of 29 GB had left no disk store at ViT-B's sizes. 2.4 to 11.8 steps/s, together with the next row. |
| Relaying the state through the followers | A commit of 1 GB on five replicas: 10.4 to 7.5 s |
| Reading the next window's first rows during the last step | Not measured alone |
| The follower with the rows campaigns first; the first window has one step; the oldest window's rows come first | The new leader has trained its first step 0.3 to 0.9 s after the kill (two kills traced). In 0.6.0, it waited 14 to 16 s for rows. |

## What failed, and wrong guesses

- **Several ranges of the store's write-back at once.** I took the wait for each range for the bound on uploads. Uploads stayed at 410 MB/s, the log's fsync slowed,
  and the leader handed over for a slow disk. The run made 5.5 steps/s. Reverted.
- **The interval from the last commit time alone.** A new leader's first commit took up to 9 s while the killed replica caught up, so its next state came 27 s later,
  and some terms committed a single step. The shorter of the last two times counts now.
- **Window indices that run ahead of the ledger's.** An independent, model-run test found two consequences: outage timers that were stored by window index restarted at a failover,
  and a group could be proposed during an admission. Both are fixed.
- The benchmark's own update of every page of its state took 33 ms a step at 1 GB, which first looked like dequantization. `change_stride` sets it.

## What stands in the way

- **Uploads at ViT-B's sizes.** The leader takes in 330 to 420 MB/s of rows, also while the trainer is idle. Its four gateways are above 0.7 cores for two thirds of the time, and their profile is flat:
  13% TLS, 21% file writes, and 14% the event loop. Each row is decrypted, copied three times, encrypted, written, read, decrypted and copied twice.
- **The backup does not keep up.** It copies 0.5 to 1.1 Gbit/s, and lacks 3 to 6 GB at X-ray sizes and 7 to 11 GB at ViT-B's. It also divides its rate equally among the clients,
  so the large ones lag most. After a failover, clients upload the rest again, and the run makes about half its rate until the store has refilled.
- **A change of rows waits for the state in replication,** because the log is ordered. An unreadable sample is dropped only when its window is filled, so each costs up to one commit time.
  At 0.01% of corrupt files, that is once in 39 steps. This is from the code, and not measured.
- Trained rows stay in the store until they commit, so about two thirds of a small store give no lead.
- The first commit of a run with 1 GB comes 17 to 31 s after its first request. Most of that is the check of the Task.
