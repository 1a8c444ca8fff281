# Where the reference epoch's time goes, and what the fixes of 0.6.0 cost

The first table is the baseline for [the trainer's native bursts](native-bursts.md).

## Method

`python experiments/time_breakdown/measure.py workloads/reference.toml --set training.seed=S` runs the full job: 900 clients, 30 million samples, 117,188 steps and 3 replicas.
It traces each window, reply, stall and sync. All processes shared one idle machine with 32 cores, with simulated round trips and stalls. No cluster of separate machines was available.
The source is 82bd5324. Each trial passed, and so did each audit.

The limit is the larger of two times that no overlap can remove. `experiments/time_breakdown/limit.py` models the round trips and stalls of the seed's own traces with free computation,
for 129 windows where the runs had 116. The other is the trainer's measured busy time, since its steps are serial. That is this trainer's limit on one core, and not the processor's.

## The table

| | Seed 8101 | 8102 | 8103 |
| --- | --- | --- | --- |
| Training, after 10 to 12 s of start-up | 168.5 s | 101.9 s | 115.6 s |
| Limit: round trips and stalls; trainer | 82.7; 70.4 s | 54.0; 62.9 s | 65.3; 63.1 s |
| Time over the limit | 2.0 | 1.6 | 1.8 |
| Forward phase of the median window: half of the clients, 90%, the last | 0.14, 0.19, 1.43 s | 0.15, 0.21, 1.48 s | 0.16, 0.23, 1.38 s |
| Backward phase, likewise | 0.09, 0.12, 1.36 s | 0.09, 0.12, 1.43 s | 0.09, 0.13, 1.35 s |
| The longest forward; backward phase | 28.4; 29.7 s | 9.4; 9.3 s | 12.0; 8.5 s |
| One forward request: median, slowest 1% | 0.14, 0.86 s | 0.15, 0.54 s | 0.16, 0.57 s |
| One backward request, likewise | 0.09, 0.21 s | 0.09, 0.25 s | 0.09, 0.23 s |
| The leader's time: the trainer computes | 70.4 s | 62.9 s | 63.1 s |
| It waits for the first 90% of the replies, forward; backward | 3.8; 2.3 s | 2.5; 1.8 s | 3.5; 1.4 s |
| It waits for a seal or a key | 3.0 s | 0.2 s | 1.5 s |
| It waits for the last 10%, forward; backward | 82.1; 6.5 s | 34.0; 0.5 s | 39.8; 6.2 s |
| Commits, and nothing in flight | 0.4 s | 0.1 s | 0.1 s |
| Disk: all syncs of the busiest process | 0.64 s | 0.60 s | 0.63 s |
| Cores in use: all clients; gateways, which send and receive; trainers | 3.9; 0.6; 0.4 | 6.0; 1.0; 0.6 | 5.5; 0.9; 0.5 |
| Share of the tails' time whose last client was in an injected stall | 100% | 100% | 100% |

Windows overlap, so each instant of the leader counts for the first of its rows that applies. A sample sends 263 bytes and receives 156.
The CPU times cover the whole training, and not only the time up to 90%. A simulated client uses under 1% of a core, and otherwise waits for a request.

**The last clients were last because of a fault.** The tail is seven to twelve times the time to 90%, and it is the injected stalls, not more work or a slower host.
The trainer and the tails take turns instead of overlapping: together they are 94 to 96% of the run. That is what stands between these times and the limit.

## The cost of the fixes

Three runs of each commit, alternating with e987dbab. The exact steps are those of `workloads/lan.toml` at 1 × 1, measured at a263c6fd.

| | e987dbab | With the fixes |
| --- | --- | --- |
| Reference epoch, seeds 8101 to 8103 | 170.9, 100.4, 111.7 s | 168.5, 101.9, 115.6 s |
| Its CPU time, with the audit | 1,158, 1,008, 1,023 s | 1,168, 1,041, 1,084 s |
| Exact steps a second, 16 clients | 39.9 (35.3 to 41.5) | 37.3 (36.4 to 39.1) |
| The same with a single replica, which now syncs twice | 49.6 (46.2 to 50.9) | 41.2 (40.9 to 43.5) |
| The same with 900 clients and 3 replicas | 22.3 (22.2 to 23.1) | 21.9 (20.9 to 22.7) |

Of the exact steps, only the single replica's ranges do not overlap.

At ad27c1d2, in three more alternating runs:

| | e987dbab | With the fixes |
| --- | --- | --- |
| `workloads/availability.toml` | 47.7, 48.9, 46.9 s | 51.3, 50.3, 67.4 s |
| Exact steps a second, 16 clients | 39.4, 42.1, 40.9 | 40.7, 35.2, 21.9 |
| CPU time of both, with the audits | 1,042, 1,001, 949 s | 1,147, 1,162, 1,362 s |

In the last run with the fixes, the host withheld the cores for 1,064 s in all, against 2 to 14 s in the others. The other two cost about 6% of the time and 15% of the CPU time. That was not traced to a fix.

Before its inventory became one pass, a dataset without ids was loaded 4.2 times an epoch instead of 2.2, until its two passes reach their time limit: 62 s instead of 35 for three epochs of 960 samples at 4 ms, in one run each on a busy machine.

At 1cf064d2, in three more alternating runs:

| | e987dbab | With the fixes |
| --- | --- | --- |
| `workloads/availability.toml` | 82.0, 45.5, 47.2 s | 48.0, 52.7, 55.2 s |
| Exact steps a second, 16 clients | 31.6, 44.1, 42.9 | 23.1, 33.8, 38.5 |
| CPU time of both, with the audits | 1,204, 994, 989 s | 1,265, 1,311, 1,236 s |
| Time for which the host withheld the cores | 61, 4, 1 s | 23, 83, 7 s |

The medians are 12% more time, 21% fewer exact steps and 27% more CPU time, on a noisy host. That was not traced to a fix either.

At 3a6bee22, in three more alternating runs on 32 cores. Each ran `benchmarks/measure.py` for 1,500 exact steps (16 clients, 533,328 samples, 3 replicas), then for the two epochs.
Times are `train_seconds`, and the rate is `steady_steps_per_second`. CPU times include the start and the audit.

| | e987dbab | With the fixes |
| --- | --- | --- |
| Reference epoch, seed 8102 | 119.6, 121.1, 99.2 s | 100.1, 110.6 s, not run |
| Its CPU time | 1,069, 1,133, 979 s | 989, 1,122 s |
| `workloads/availability.toml` | 81.5, 57.1, 48.6 s | 67.7, 47.3 s, stopped |
| Its CPU time | 1,150, 1,034, 910 s | 1,199, 1,062 s |
| Exact steps a second, 16 clients | 21.0, 34.1, 43.1 | 33.4, 32.4, 33.5 |
| Their CPU time | 187, 153, 131 s | 168, 172, 162 s |
| Time for which the host withheld the cores | 721, 295, 8 s | 123, 18, 15 s |

The measurement's total time limit stopped the last run with the fixes, while it trained normally, after 88,064 of the 117,188 steps of `workloads/availability.toml`. All 16 completed workloads passed their audits, without a drop or a change of leader.

The host's noise fell mostly on e987dbab, so the overlapping ranges do not show that the fixes are free. Against the only quiet run of e987dbab, the two quiet runs with the fixes made 22 and 25% fewer exact steps a second, with 24 and 31% more CPU time, which agrees with the runs at 1cf064d2.
The complete one of them took 11% more time and 15% more CPU time for the reference epoch, and 3% less time and 17% more CPU time for `workloads/availability.toml`. These are comparisons of single runs, and none was traced to a fix.

## What the CPU time of 0.6.0 was

e987dbab against e5df9183, three times in turn on 32 idle Zen 3 cores, in median CPU ms for a step of `workloads/lan.toml`:

| | Client hosts | Gateways | Coordinators | Consensus | Trainers |
| --- | --- | --- | --- | --- | --- |
| 900 clients at 128 × 4 | **15.3 → 18.9** | 3.6 → 3.7 | 0.39 → 0.45 | 0.24 → 0.23 | 0.90 → 0.91 |
| 16 clients at 1 × 1 | **32.6 → 37.9** | 8.2 → 8.4 | 7.0 → 7.3 | 13.1 → 13.5 | 7.9 → 8.4 |

So it is the clients. A CPU timer's samples in all hosts of one shorter run with 900 clients, on a loaded machine, went from 142 to 173 s:

| Added in 0.6.0 | Seconds | Since then |
| --- | --- | --- |
| The checksum of each sealed gradient, and its file | 6.4 | 4.2 s of that were the audit hook of `model/task_data.py`, which walked the stack for every written file. It now tests the directory first: 66 → 14 µs. |
| Importing the Task's modules through `TaskModules` | 4 | Once for each host |
| Exchanging the shared Task's state for each client's turn | 3 | Only in simulations |
| The inventories' probes, and the snapshots of server-side values around their loads | 11, spread over many functions | Both remain. |
| The rest | 7 | |
