# Where 0.6.0 stands: the table before the changes

**Problem.** The full-size figures since 0.4.0 all came from one host, and nearly all from the stand-in model. Before choosing
what to change for 0.7.0, release 0.6.0 (e5df9183) was measured in five ways, all on 2027-01-10. Models ran these studies; none is a
customer's report. **A figure is one run on a shared, noisy machine unless it says otherwise**, so trust ratios more than rates. No GPU was used.

| Study | Question | Hardware |
| --- | --- | --- |
| [Separate machines](#separate-machines) | Where does the time go at full size? What degrades at 10,000 clients? What bounds X-ray sizes? | 15 AMD EPYC machines |
| [Stress](#stress) | Which inputs cause a sudden slowdown, and do the promises hold? | 1 to 8 cores of a 2.8 GHz Xeon, one disk of 259 MB/s |
| [A user's trial](#a-users-trial) | Can an engineer run a sweep on real DICOM files? | The same kind of host |
| [A harder target](#a-harder-target) | What would a serious X-ray model need? | Arithmetic, and 2 cores |
| [Sharded trainer](#a-sharded-trainer) | Can several machines share one exact step? | 8 vCPUs, then 16 machines of 4 cores |

## The limits, worst first

| Limit | 0.6.0 | Bound | Cause |
| --- | --- | --- | --- |
| A sweep of 12 runs of 10 epochs, frozen layers | 40 to 198 days (extrapolated) | About 10 days (modelled) | Every epoch decodes and uploads every image again. |
| A frozen run whose state exceeds 512 MiB | 0.17 to 0.30 steps/s | 85 steps/s | The windows shrink to one step. |
| The reference, for 2 of 26 seeds | 7 h 27 min (the status's estimate) | About 130 s | The trial of the automatic schedule fails. |
| JPEG 2000 at a clinic | 1,222 ms an image | 32 ms | The decoder computes the full resolution for an input of 224 px. |
| Frozen X-ray rows, 300 MB of state | 16 to 17 steps/s | 50 steps/s | Each window's state queues for replication. |
| A failover under that load | 21 to 55 s | An election takes under 0.5 s. | Inherited states, and a leader without the rows |
| The reference, otherwise | 128 to 164 s | 69 to 99 s; the hardware alone 19 s | Stalls and a serial trainer take turns. |

## Separate machines

**Method.** Two groups ran side by side. Each had 3 replica machines and 4 client machines, of 8 cores and 32 GiB, and one more machine was the operator of both.
The replicas ran `gpsl coordinator` with 4 gateways. The clients ran in 28 simulation hosts, with their own TLS connections; their delays, stalls and bandwidths were simulated, and they did not fsync.
The trace is that of `experiments/time_breakdown`, which assigns each instant to the first activity that applies. Times start at the first forward request.
All 16 runs passed the audit with the clients' records, and none dropped a sample.

The network was a tunnel on the machines' own cores, with an MTU of 60,000. Measured alone, a leader received 3.2 to 3.4 Gbit/s and sent 3.8 to 4.1, one stream between replicas carried 1.2 to 2.1,
and the state's volume wrote 384 to 505 MB/s. One core's speed varied from 38 to 100 GFLOP/s, and the host withheld up to 2 cores from a leader.

### The reference: 900 clients, 117,188 steps

| Seed | 9102 | 9103 | 9107 |
| --- | --- | --- | --- |
| **Training** | **163.9 s** | **130.4 s** | **128.3 s** |
| Limit from round trips and stalls (modelled) | 98.7 | 49.7 | 44.4 |
| Limit from the trainer's busy time | 70.3 | 68.6 | 85.4 |
| Time over the larger limit | 1.7 | 1.9 | 1.5 |
| Forward phase of the median window: 50%, 90%, last reply | 0.20, 0.40, 1.99 s | 0.19, 0.35, 1.38 | 0.21, 0.39, 1.76 |
| Backward phase | 0.22, 0.39, 2.43 s | 0.21, 0.34, 2.08 | 0.24, 0.38, 1.37 |
| The trainer computes | 43% | 53% | 67% |
| Waits for the first 90% of the replies | 12.8 s | 16.7 | 14.7 |
| Waits for a seal or a key | 3.8 s | 0.9 | 0.4 |
| Waits for the last 10% | 47% | 31% | 22% |
| Forward tails whose last client was stalled | 98% | 99% | 96% |
| The leader's cores in use, of 8 | 2.1 | 2.7 | 3.1 |
| The leader's Mbit/s, in and out | 394, 250 | 494, 314 | 503, 319 |

The machines mostly wait: the leader's disk is busy for 1 to 2% of the time, and the client machines use 13 to 21% of their cores. No client was last in more than 13 of 232 phases.
The hardware's 19 s are the leader's 8.1 GB of input at 3.4 Gbit/s. The server half's 4.0 TFLOP need 40 to 74 s on one core.

**A fourth seed, 9101, was abandoned after 101 s**, with a drift of 0.067 against the limit of 0.06, and its successor made 3.8 steps/s. In one process, 2 of 26 seeds fail, and the drift is 0.043 ± 0.014.
Seed 9107 was known to pass before it ran. Seed 9101 passed twice in a simulation on one AMD host, which is unexplained.

The **exact default** made 87 steps in 118.5 s, which extrapolates to 44 h. Tails were 81% of that time, and the trainer 1%.

### More clients

Both runs were stopped during the schedule's ramp, so these are not the rates or the memory of an epoch. At 10,000, 357 clients shared each host process, which caused part of the delay.

| | 3,000 clients | 10,000 clients |
| --- | --- | --- |
| Steps/s | 78 | 30 |
| Forward: 50%, 90%, last | 0.40, 0.66, 5.2 s | 3.8, 5.5, 20.2 s |
| Backward | 1.3, 1.7, 8.6 s | 7.9, 10.0, 21.0 s |
| Trainer; first 90%; seal and key; tails | 7; 29; 2; 63% | 4; 54; 14; 28% |
| From a kill of the leader to a commit | 24 s | 47 s |

Nothing crashed or timed out. The round time degrades first, because some client is nearly always in a long stall. The work for each client and window comes second.

### X-ray sizes

A sleep stood in for the GPU. The frozen run's step slept for 20 ms, and its state had 300 MB.

| | Frozen (two runs) | Frozen, windows of 204 steps | Trainable (five terms) |
| --- | --- | --- | --- |
| Steps/s | 16.1, 17.5 | 21.3 | 8.8 to 11.9 |
| From a proposal to its commit, median | 22.9, 12.1 s | 2.9 s | 0.8 to 1.2 s |
| The trainer is busy | 60, 63% | 68% | 22% |
| The leader's Mbit/s in | 864, 976 | 1,111 | 925 |
| The leader's Mbit/s out | 2,006, 1,826 | 1,511 | 988 |
| First new commit after a kill of the leader | 26.3, 22.3 s | | 40.9 s |
| After a power loss of all replicas | 28.5, 22.2 s | | 54.8 s |

- The frozen run's bounds are 50 steps/s for the step, 49 for the inbound link, 28 for the outbound link and 25 for the trainer's measured time. It stayed below all four, since a follower received a state at about 0.6 Gbit/s.
  From reading the code: one state is in flight at a time, it is read and verified again for each follower, and it is sent even if a later one exists.
- The follower's copy of the rows stayed 2 to 3 GB behind a store of 5.8 GB. After a kill, the follower without rows won 3 elections of 3, and waited 14 to 16 s for its first window.
- A power loss of all replicas loses all stored rows.
- With 30 ms and 1 Gbit/s between the replicas, the frozen run made 12 to 17 steps/s, and a kill during a refill cost 53 s.
- In the trainable run, one clinic with 399,314 samples and 12.8 Mbit/s was last in 46 of 82 phases. Its link allows 14.7 steps/s.

Not measured: whole epochs at these sizes, the weights of runs with faults, 5 replicas, an MTU of 1,500, and real wide-area links.

## Stress

| Input | Result | Comparison |
| --- | --- | --- |
| A frozen run with 560 MB of state and almost no arithmetic | 0.30 and 0.17 steps/s | 85 and 51 with 500 MB. Eight states must fit in 4 GiB, although only three windows open. |
| 3 epochs of 20,000 samples without ids | 151 s, with a gap of 35 s | 48 s in 0.5.0. An order proof and a snapshot each read the data again. |
| A frozen backbone of 1.2 GB on the server | 14.8 GB at the leader | The manual allows 11.8 GB. The start-up check holds about 11 copies. |
| 1% unreadable samples in a frozen run, with cheap loads | Uploads take 11 to 17 times as long. | Nine chunks in ten are loaded again row by row. |
| 200 MB of frozen server parameters, exact | 0.55 steps/s | 29.8 without them. The state is one blob. |
| A state of 1.03 GB with Adam, exact | 7.8 s a step | 4 to 12 s for three copies on one disk |

Once, with 1 GB of state on overloaded cores, a leader stepped down twice and nothing committed for 40 s. Three attempts did not reproduce it.

An independent check of recorded histories found no violation in 25 runs with 16,679 steps, 328 faults and commands, and 63 failovers. It detected all 35 planted errors.
It did show that the sample lookup omits a run whose records were deleted, and exits with 0. Four paused runs of 0.5.0 continued to the weights of uninterrupted ones, and two soak tests of 31 minutes grew by at most 9 MB.

## A user's trial

The cluster had 3 replicas and 3 clinics, with 268 synthetic DICOM files of 3000 x 2500 pixels and a frozen, pretrained ResNet-18. The page cache was warm, and the load average up to 51.

| Images/s on 4 cores | A gpsl client | A DataLoader with 4 workers |
| --- | --- | --- |
| JPEG 2000 | 2.8 | 3.2, decoding only |
| JPEG lossless | 14 | 26.8, with the same client layers |

So a clinic with 400,000 images needs 40 h or 7.9 h for each epoch of each run, and `gpsl plan` agrees within 2%. Two runs that differed only in their learning rate each made 8,078 decodes for 2,000 images and 3 epochs.
About 500 decodes for each clinic and epoch were extra.

| Command | Time |
| --- | --- |
| `status`, `run list`, `audit`, `report` | About 1 s |
| `export` | 11 to 13 s |
| `run compare`, 58 samples | 14 s |
| `run start`, with a package of 47 MB | 21 to 31 s |
| `evaluate`, 58 small images | 60 s |
| `client --check`, 48 JPEG 2000 files | 71 s |
| `plan`, without the reconstruction | 186 s |

The trial's verdict was not to adopt 0.6.0. It lacked reuse of rows, a backup that can be resumed, runs from any checkpoint, a view of a run's settings and a deployable export.
It also met four wrong answers: the lookup denied uploaded validation images, the status called a lost row store a complete copy, it recommended `run accept-loss` after a restore, and `run resume` reported success for a blocked run.
A failover took 6.6 s with the largest clinic offline, and the set-up worked at the first attempt.

## A harder target

A survey, mostly of abstracts and model cards, found no medical federation above 71 sites, so more clinics is the wrong direction. Published X-ray models have about 90 to 300 million parameters, at 512 to 768 px, and take many passes.
The target is therefore ViT-B at 512 px with frozen first layers: rows of 131 kB, 1 GB of state, and clinics of 4 cores that are online for 12 hours a day. These bounds are calculated:

| Resource | Assumption | Bound for an epoch of 30 million images |
| --- | --- | --- |
| One H200; eight | 585 GFLOP an image, at 40% of the peak | 12.3 h; 1.54 h |
| The largest clinic's 4 cores | 65 ms to decode a PNG file or 736 ms for JPEG 2000 (measured), and 260 ms forward (assumed) | 9.0 h; 28 h |
| Its uplink | 52 GB at 10 Mbit/s | 11.7 h |
| The coordinator's 10 Gbit/s | 3.9 TB in, and two copies out | 0.9 h and 1.7 h, once |
| One state to two followers | 1 GB | 1.6 s, or 34 steps |

More GPUs pay only once rows are reused, because otherwise each epoch costs 11.7 online hours. The goal is a later epoch in 2 hours, and a first one within 1.25 times the slowest clinic's bound.
Two risks are open: no accuracy figure exists for a frozen four-bit cut on real findings, and a privacy officer may forbid retaining activations.

## A sharded trainer

A prototype outside gpsl divided a batch into S fixed shards, on the CPU with gloo. It gathers BatchNorm's statistics, computes the loss on the whole batch, and adds the gradients along one fixed tree.

| Variant | Relative error of the first gradient against one process in float64 |
| --- | --- |
| Sharded, float64 | 3e-15 |
| Sharded, float32; one process, float32 | 3.0e-3; 3.0e-3 |
| The mean of the shards' losses | 0.48 |
| Each worker's own BatchNorm; DDP | 0.58; 0.67 |

The weights were bit-identical for 1 to 32 workers and after kills and pauses, each of which cost one step and 1.2 s. They change with S, the thread count and the instruction set. A plain all-reduce differed between 3 and 4 workers.

| Seconds a step on machines of 4 cores (B = 256, 224 px, S = 16; median of 3 to 6 steps) | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| ResNet-18 | 5.7 to 9.6 | 6.4 | 3.0 | 2.3 | 1.9, 2.3 |
| ResNet-18 with DDP | | | | 1.9 | 2.0 |
| ViT-Tiny | Killed, probably for memory | | | 4.9 | 2.6 |
| ViT-Tiny with DDP | | | | | 2.6 |

**The model that predicted 9.7 times one machine for ResNet-18 was wrong:** it stops at about 4, and so does DDP. The rest is waiting, at 30 barriers among uneven machines. ViT has no barrier within a pass, and still gains 1.9 times from 8 machines to 16.
On one host, S = 4, 8, 16 and 32 took 1.08, 1.18, 1.24 and 1.33 times DDP's time; differences below 10% are noise.

| Tried | Result |
| --- | --- |
| Overlapping the exchange with the backward pass | It hides 0.2 s at 3 Gbit/s. |
| A sharded optimizer | It saves 11 ms, and a fault then loses all steps since the last commit. |
| A thread, or a process, for each shard | 1.8 and 1.6 times plain PyTorch's time, against 1.3 |
| gloo's own fault detection and TLS | It waits for its whole timeout, and PyTorch's wheels lack its TLS transport. |
| A comparison that detects models which mix samples | It refuses 13 of 16 such models, and 2 of 12 valid ones. So sharding must be opt-in. |
| Dropout inside `torch.utils.checkpoint` | Its gradients are wrong, and that comparison cannot see it. |
