# Figures that the manual no longer has

The manual states each figure once, and only for the present code. Its rewrite for 0.5.0 found that most measured figures were of release 0.3.0 or 0.4.0,
or single runs on a loaded machine. Repeating all of them would have taken the benchmark machine for hours, and deleting them would have lost the only
record of some limits. So they are kept here as they stood, and the manual has those that were measured again.

Figures come from `gpsl simulate` on AMD EPYC virtual machines, with TLS and 3 replicas that fsync. Real clients also fsync their records, but simulated ones do not. Every finished run passed its
audit. A machine's speed varies by a factor of two with its host's load, so compare only figures that were measured in turn.
Except in the first section and where a release is named, the measured times are those of release 0.3.0, whose windows needed no entry that seals them.

`benchmarks/run NAME` reruns a section, and prints each run's summary, peak memory and CPU use. The Flower peer needs
`pip install flwr==1.42.0`.

## The cost of release 0.5.0

Medians and ranges of three runs each, alternating, on 32 cores with 900 clients:

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Seconds for [the reference epoch](#the-reference-epoch), seed 1 | 225 (225 to 236) | 222 (222 to 225) |
| CPU seconds of that command, with its audit | 1,379 (1,372 to 1,597) | 1,095 (1,082 to 1,105) |
| Steps/s of `workloads/lan.toml` at 1 × 1, over 300 steps | 18.2 (17.3 to 18.7) | 17.1 (16.8 to 17.4) |
| Steps/s of `workloads/failover.toml` | 778 (757 to 794) | Not measured |
| Its longest commit gap in three failovers, in seconds | 1.08 (1.08 to 1.10) | Not measured |

## The reference epoch

`benchmarks/run reference`: a small MLP on 900 clients, 30 million samples, 117,188 steps of 256, round trips of 10 to 80 ms, and 1%
of the clients stalled at every instant, for up to 30 s. The Task uses plain Adam. Times run from the first request to the last commit.

The workload sets `automatic_schedule = true`.

| Run | Machine | Epoch |
| --- | --- | --- |
| The reference, with seed 1 and release 0.5.0 | 32 cores | **222 s** |
| Five other seeds | 32 cores | 161 s in the median, from 133 to 172 s |
| With SGD; a 5% warm-up; 512 MiB in flight | 8 cores, one run each | 225 s; 167 s; 186 s |
| With early stopping, which has no trial | Modelled | 7 hours |
| With the default, exact training | Modelled | **About 35 hours**; 39 with the step times of an overloaded machine |

The reference passes its [trial](../../docs/reference/schedule.md#the-trial), and its staleness reaches 23,432 steps. Training starts 10 s after the command.

**The limit** is the stalls: each of the 16 rounds of feedback through all clients takes 7 to 13 s, a failed trial would add 7 hours, and 1 × 1 would take about 35. The
time of one seed depends on which round meets which stall. `gpsl plan` models it.

## Accuracy

The default schedule is exact, and a test compares its weights with those of a plain PyTorch loop. An independent, model-run test did so on real
processes, with synthetic data, six skewed clients and the same batches:

| Tasks | Result with the default |
| --- | --- |
| 61 small ones, one seed each, nearly all below 260 steps | Every weight within 5e-5 of the loop's |
| 19 that amplify rounding, use bfloat16 or draw other random numbers | The weights differ. The largest deficits, 9.5 and 5.6 points, lie within the loop's own range over row orders or dropout seeds. |

A second such test ran 132 new Tasks, most with 4 clients and about 115 steps, and 49 with a leader kill:

| Tasks | Result with the default |
| --- | --- |
| 112 | Every weight within 1e-4 of the loop's |
| 10 that amplify rounding, use bfloat16 or draw other random numbers | The weights differ. With random client-side layers, the accuracy is within about 2 points of the range of six plain runs. |
| 10 | Refused or held with the cause, such as tuple labels or inputs above `max_input_ratio` |

On other batches, an embedding model with `OneCycleLR` ends 0.09 points above the loop after 117,188 steps, in the mean of three seeds.

Points of held-out accuracy with `automatic_schedule = true`, against exact training on the same batches, ± one standard error, from rehearsals in
single processes. The gate is −0.5. None of these runs chose a constant of the learning rate's limit.

| Task | Steps | Seeds | Rounds | Difference |
| --- | --- | --- | --- | --- |
| Reference, Adam: pooled; smallest 10% of clients | 117,188 | 1 | 16 | +0.03; +0.40 |
| CNN on augmented Fashion-MNIST, Adam | 4,000 | 3 | 318 | −0.27 ± 0.10 |
| Transformer, cut after the embedding, AdamW at 0.001 | 4,000 | 3 | 360 | −0.02 ± 0.12 |
| Two client layers with a weight penalty, 15 epochs | 4,500 | 3 | 150 | +0.18 ± 0.10 |
| Noisy labels, 25 epochs | 5,000 | 3 | 216 | −0.06 ± 0.03 |
| An unscaled input column | 2,000 | 3 | 168 | +0.13 ± 0.28 |
| A regression on unscaled targets, in points of R² | 3,000 | 3 | 226 | **−0.71 ± 0.05** |

The last row misses the gate. So do 6 of 46 small Tasks that an independent, model-run test wrote after the last constant was fixed, against a plain PyTorch loop:

| Task | Steps | Seeds | Schedule | Difference |
| --- | --- | --- | --- | --- |
| A regression with an L1 loss, Adam | 8,000 | 8 | 8 × 2 | **−5.5 ± 1.4** |
| A longer one, after a failed trial | 10,000 | 3 | 8 × 2 | **−13.1 ± 1.4** |
| A regression on prices, SGD | 4,000 | 18 | 25 × 2 | **−2.7 ± 0.2** |
| Spirals, Adam | 4,000 | 18 | 8 × 2 | **−2.1 ± 0.2** |
| Spirals, after a failed trial | 10,000 | 3 | 8 × 2 | **−1.0 ± 0.3** |
| A regression with several outputs, Adam | 4,000 | 18 | 8 × 2 | **−0.6 ± 0.1** |

Two more lose 0.5 and 0.6, which is within one standard error of the gate. On real processes and 4 other seeds, the first row lost 8.4 ± 0.5.

Explicit windows can lose too: `held_out_transformer.toml`, with two of its three layers at the client, loses 1.3 ± 0.2 at 8 × 2 over 3,000 steps and 3 seeds.

Most other named Tasks of the [accuracy suite](../../benchmarks/accuracy) [train exactly](../../docs/reference/schedule.md#the-automatic-schedule), because of their rate or
the size of their client half. Its ResNets, its random Tasks and its longer runs are not measured with this update. Use `gpsl tune` for your own model.

## Without delays or stalls

`benchmarks/run lan` and `benchmarks/run synchronous`. The trainer's one core is the limit of a pipelined run. It
[replays](step-capture.md) a small model's step, and has [its own matrix product](matrix-products.md) on AMD
processors. With plain Adam a step takes 0.42 to 0.63 ms on a shared Zen 5 (`benchmarks/run trainer`), against
0.16 ms for its matrix products at the core's peak rate.

A step at 1 × 1 is bound by latency, and real links add three round trips to it. Steps/s of one run each, on 8 cores, with
`--set training.window_steps=1 --set training.pipeline_depth=1`, which is the default schedule:

| Workload | Clients | State | Steps | Steps/s |
| --- | --- | --- | --- | --- |
| `workloads/lan.toml` with 500,000 samples | 16 | 270 KB | 800 | 36 |
| `workloads/lan.toml` | 900 | 270 KB | 300 | 12 |
| `benchmarks/accuracy/cnn_adam.toml` | 16 | 2.5 MB | 400 | 25 |
| `benchmarks/accuracy/held_out_resnet.toml` | 8 | 134 MB | 60 | 1.5, with `trainer_threads = 8` |

With 900 clients the limit is the simulated clients' share of the cores, which masking has raised. With the ResNet it is the disk that the three replicas
share.

## Failover

`benchmarks/run failover`. Seconds between two commits when the leader fails at full load, with 900 clients and no stalls:

| | Kill | Pause | Partition |
| --- | --- | --- | --- |
| Three runs on 8 cores, which the simulated clients saturate | 1.4 to 1.7 | 1.6 to 1.7 | 1.4 to 1.7 |

The floor is two and a half round trips and one window of training, about 0.5 s, plus the 0.4 s election timeout if
the connections do not reset. Under stalls, the first window also waits for whoever is stalled then.

## Long runs

`benchmarks/run long_run`: three replicas continue a generated ledger of 3,515,640 exact steps, with two training clients. Three runs on 32 idle cores.
The clients are simulated, on links of 10 Mbit/s and 40 ms, so their times exclude the start of a process.

| | |
| --- | --- |
| From a restart of all replicas to a leader, before it loads the Task | 1.3 to 1.5 s |
| Until a replaced or long-absent client serves | 0.6 to 0.7 s |
| Until 100 new clients have the newest commits; the replicas' added memory | 1.9 to 2.3 s; 20 to 26 MiB |
| Two commits after the leader's death, while a wiped replica has 2.4 million steps to replay | 1.0 to 1.1 s |
| A client's chain files | 0.4 to 0.9 MB |

A wiped replica cannot vote until it has received the whole log, which takes minutes at this length. With three replicas, a failover waits for that.

## 10,000 clients

`benchmarks/run scale_stalls`: the reference's Task, links and short stalls with 300 million samples and the automatic schedule. One run each at
B = 2,048, on 32 cores that other work shared.

| | |
| --- | --- |
| Epoch | **14.4 minutes**, with a trial that passed and a staleness of up to 12,408 steps |
| Start-up, audit | 81 s, 167 s |
| Cores in use | 8.9 for the simulated clients, 2.3 for the gateways and 0.8 for the trainer |
| Peak memory of the leader; of all processes | 7.7 GiB; 41 GiB |

**The limit** is the trainer's one core, with 9 minutes for the epoch's steps. The simulated clients add 2.1 core-hours. For separate machines, `gpsl plan` gives:

| B | Trainer's step | If the trial passes |
| --- | --- | --- |
| 256 | 0.77 ms | 16.0 minutes |
| 512 | 1.30 ms | 13.9 |
| 1,024 | 2.45 ms | 13.2 |
| 2,048 | 4.40 ms | 12.1 |

`benchmarks/run scale` runs the same population without stalls, at 1,024 × 4.

## A ResNet on the CPU

A server half of ResNet-18's size gets [4 threads](trainer-threads.md) at B = 16. The suite's steps then take 36 and 40 ms on idle cores, against over 90 ms on one thread.

`benchmarks/run resnet` trains the stem cut on the reference's clients, links and stalls, at 209 × 2. On 8 cores that also ran all replicas and clients, its first 836 steps
took 83 s, including the pipeline's start. That rate is 3.2 hours for 117,188 steps.

## The X-ray epoch

`benchmarks/run xray`: the reference's clients and stalls on links of 10 to 100 Mbit/s, with the [X-ray example's](../../examples/chest_xray/README.md) tensor
sizes, codes and compressibility, and almost none of its arithmetic. `benchmarks/run xray_outages` adds outages for 0.1% of the time and 0.01% corrupt files.
One run each of 12,510 steps at an explicit 139 × 3, the second with deferral, on 32 cores shared with other work:

| | `xray` | `xray_outages` |
| --- | --- | --- |
| The machine's load | About 25 | 25 to 63 |
| Time | 961 s | 1,206 s, 1.26 times as long |
| Rate, and an epoch at that rate | 13.0 steps/s, **2.5 hours** | 10.4 steps/s, 3.1 hours |
| `gpsl plan` | 909 s | 1,033 s |
| Bytes for each image, with weights and their gradients | 43.6 kB up, 41.4 kB down | 44.5 kB up, 42.8 kB down |
| Longest commit gap | 31 s | 63 s |
| Dropped samples | 0 | Only the 315 corrupt ones |
| Peak memory of the leader | 9.2 GiB | 9.2 GiB |

**The limit** is the uplink of a clinic with 399,314 images and 12.8 Mbit/s, which allows 17.0 steps/s. It idles while the pipeline waits for another clinic's long stall.

The example itself trains exactly, which takes [days](../../examples/chest_xray/README.md#epoch-time). For whole epochs at 139 × 3 and three seeds, the plan gives
1.26 to 1.32 times as long with outages. [The journal](xray-bytes.md) has each change's gain.

### A clinic's processor

`benchmarks/client_pass.py training.client_threads=1`: CPU milliseconds for an image's passes, without decoding, in three alternating runs on a loaded Zen 5.

| | float32, `--recompute` | `client_mixed_precision`, `--recompute` | The same with the graph retained |
| --- | --- | --- | --- |
| The example's ResNet-18 | 49 to 66 | **21 to 29** | 15 to 26 |
| DenseNet-121 to `transition1` | 132 to 171 | **61 to 69** | 48 to 69 |

A large clinic has memory for few graphs, so it repeats most forward passes. **The limit** is the convolutions: at the core's best float32 rate, they take 25 and 56 ms with that repetition.

## Uncompressed activations

With ResNet-18's activations in bfloat16, a step takes 103 MB each way, so the leader's link or memory bandwidth bounds the rate. A failover then repeats a
window's whole traffic before its first commit. `benchmarks/run resnet_size` measures this case, and needs about 85 GiB. [The journal](data-plane.md) has the roofline.

## The cost of a membership event

`python -m benchmarks.event_cost`: 400 steps at 4 × 8, 40 clients at 20 Mbit/s, 32 KB a sample, on one loaded 32-core
machine. The absent client has 0.9% of the pool. One run each.

| Event | Time | Longest commit gap | Additional upload |
| --- | --- | --- | --- |
| None | 72 s | 1.4 s | |
| 11 unreadable samples (0.01%) | 74 s | 1.8 s | 0.00% |
| A departure after a timeout of 12 s | 88 s | 14.2 s | 0.06% |
| The same, and a return | 88 s | 13.4 s | 0.07% |
| An outage of 90 s, with `deferral_timeout_s = 45` | 119 s | 45.3 s | 0.06% |

A departure selects the open windows anew for up to 2 s. Untrained windows beyond that are closed, and requested again later.

## Deferral

In a [model](deferral.md) of a 5-hour epoch without departures, where the 180 smallest of 900 clients hold a rare class:

| Offline | Hours, always waiting | Hours, deferring | The rare class's share: first tenth; last tenth |
| --- | --- | --- | --- |
| All, 0.1% of the time | 11.2 | 6.4 | 1.00; 1.00 times the expected |
| The smallest 180, 2% | 43 | 10.5 | 0.97; 1.07 |
| The smallest 180, 15% | 305 | 177 | 0.71; 1.27 |

## Image decoding

Milliseconds for each 2,500 x 3,000 image, resized to 224 x 224, from the page cache on one core of a loaded AMD EPYC
host (medians of 3 runs through `prefetch_samples`):

| Format | Time |
| --- | --- |
| Uncompressed 12-bit DICOM | 22 |
| JPEG Lossless DICOM | 88 |
| JPEG-LS DICOM | 202 |
| Lossless JPEG 2000 DICOM | 1,348 |
| 16-bit PNG | 143 |
| 8-bit PNG | 61 |
| RGB JPEG | 58 |

At 88 ms an image, a clinic with 400,000 images decodes for 10 core-hours in each epoch and each `--check`. Downscaled
copies avoid that: a 320 x 390 JPEG takes 2 ms. Reading a CSV with 400,000 rows and 14 classes takes about 5 s.

## Other figures

- With ResNet-18's tensor sizes and 900 clients, the manual's table of the leader's memory gives about 4.7 GiB. The leader peaked 1.1 to 3.2 GiB above the bytes in flight.
- A gateway moves about 1.7 Gbit/s each way. Compression's fifth of a core covers about 0.5 Gbit/s.
- From 1 MiB, the pacing limit reaches the rate of fast clients in about 3 s, and of 10 Mbit/s clients in about 6 s.
- In 1,000 random correct runs with tiny pools, B = 1, single clients, many epochs and frequent departures, no family-wise bound of the audit was below 1
  (`python -m tests.audit.calibration 1000 100`).

## The X-ray example's modelled epoch

With `--population workloads/xray.toml --step-ms 50`, an earlier `gpsl plan` gave 3.4 days for an exact epoch, or 6.0 with the outages of `xray_outages.toml`.
The automatic schedule chose 5 × 3, which took a modelled 15 or 30 hours.
