# Bytes and CPU time for each X-ray

## Problem

With seed 1 of the reference, a clinic with 399,314 images has 12.8 Mbit/s. At 201 kB an image, it uploads for 14 hours. The targets were an
epoch of 5 hours and a mean of 50 kB up for each image, weight gradients included, within 0.005 AUROC.

## Weight gradients decide the cut

Wrong guess: a later cut, since `layer2` halves the values. About 850 of the 900 clinics take part in a window, and each uploads a masked,
incompressible gradient. Computed kB for each image:

| Window steps | 50 | 100 | 200 | 400 |
| --- | --- | --- | --- | --- |
| `layer1` | 40 | 21 | 11 | 6 |
| `layer2` | 171 | 91 | 47 | 24 |
| `layer3` | 695 | 371 | 191 | 97 |

At a staleness of 418, a depth of 3 instead of 4 saves 6 kB over an epoch with its ramp, so the automatic schedule uses 3.

## Rivals

The task is that of [the quantization study](quantization.md), with synchronous steps of 32. Gradients have 4 bits, and the test uses no rounding.
Bytes are for windows of 139 steps. The table gives the mean AUROC, with the number of seeds in parentheses.

| Cut and codes | kB up | 400 steps | 2,000 steps | 6,000 steps |
| --- | --- | --- | --- | --- |
| `layer1`, float32 | 818 | 0.859 (48) | 0.9400 ± 0.0008 (5) | 0.9569 (1) |
| `layer2`, 4 bits | 99 | 0.872 (4) | 0.938 (2) | |
| The same, `layer2`'s 3 x 3 convolutions frozen | 50 | 0.854 (10) | 0.929 (2) | |
| The same, all 3 x 3 convolutions trained through rank-8 adapters | 41 | 0.849 (2) | 0.930 (2) | |
| The same, all of them frozen | 36 | 0.839 (2) | 0.921 (2) | |
| `layer1`, 2 x 2 patches to 32 channels, 8 bits | 40 | 0.840 (4) | 0.9334 ± 0.0010 (5) | 0.9561 (1) |
| **`layer1`, 2 x 2 patches to 80 channels, 4 bits** | 44 | | **0.9412 ± 0.0012** (5) | |

The two-seed runs at 2,000 steps had their own baseline, 0.938. `experiments/upload_bytes` has most of the rivals. At 400 steps, 1 x 1 bottlenecks gave 0.824
(8 channels, 8 bits) and 0.841 (16, 4 bits), and low-rank factors of `layer2`'s first convolutions 0.833 (rank 32, 8 bits) and 0.840 (64, 4 bits).
Three times the client-side rate made the adapters worse, 0.826.

Wrong guess: 400 steps suffice to rank the rivals. They favored freezing over a bottleneck. But freezing loses more the longer the run, and a bottleneck
only learns later. At equal bytes, more channels with fewer bits won all three times. The last row was chosen after the others and tested once, on
the same five seeds. 32 channels may suffice for a full epoch, but that rests on one seed.

## Staleness

`experiments/quantization/stale_study.py` trains the same task with the trainer's engine. The automatic staleness is a share of the run, so 5,040 steps have 367 rounds, up to 6 x 3,
against 434 in the full epoch. Longer windows were beyond the CPU budget. The server half computes in bfloat16 in every row. Four paired seeds, 9,600 test crops:

| | AUROC | Difference |
| --- | --- | --- |
| Exact, `layer1` in float32 | 0.9556 | |
| Exact, the bottleneck in 4 bits | 0.9574 | +0.0018 ± 0.0005 |
| Automatic, with the client-side update of 0187a61 | 0.9576 | +0.0020 ± 0.0004 |
| Automatic, with that of 3639e23 and bfloat16 at the clients | 0.9583 | +0.0027 ± 0.0004 |
| The same at d5ee141 | 0.9584 | +0.0028 ± 0.0004 |

## Compression

Zstandard at level 1, in kB for each of 16 real radiographs at 224 x 224, with the initial weights. `benchmarks/xray_size_task.py` is fitted to these.

| Rows | Raw | Compressed | 4-bit gradients, compressed |
| --- | --- | --- | --- |
| `layer1`, 8 bits | 201.0 | 158.9 | 63.7 |
| `layer2`, 4 bits | 50.8 | 33.7 | 37.8 |
| 32 channels, 8 bits | 25.2 | 23.4 | 9.8 |
| 80 channels, 4 bits | 31.8 | 26.1 | 24.5 |

Putting adjacent codes into one byte, instead of distant ones, took `layer2` from 37.1 to 33.7 kB. After that, level 9 gained at most 4% at an eighth of the speed, and
a longer minimum match nothing. A loaded core compresses 170 to 430 MB/s.

Detecting whether the link is the limit was rejected by argument: a paced or small client never has a backlog. A budget of CPU time needs no detection.
Failed: telling the pacer each part's compressed size. In its model, after the size ratio changed from 0.2 to 1, a link of 400 Mbit/s fell to 6 and had not recovered after
30 s. Without the correction it fell to 68 and recovered in 18 s. From 0.7, neither lost anything.

## Each change's gain

Seed 1, one run each, on 32 cores at a load of 30 to 100. The first three are 420 steps at 35 x 3, which memory forced; their stalls weigh more.

| | kB up | Steps/s | Bound of the slowest uplink |
| --- | --- | --- | --- |
| 77b8ade, `layer1`, 8 bits | 255 | 1.7 | 2.3 |
| Compression | 213 | 2.1 | 2.8 |
| Compression and 4 bits | 127 | 2.3 | |
| The 80-channel bottleneck, 139 x 3, 10,425 steps | 43.5 | 8.0 | 17.0 |
| The 32-channel one, 12,510 steps | 39.8 | 13.5 | 17.5 |

The last two differ in the CPU time that the trainer and the simulated clients spend converting codes, and in the download.

The only alternating comparison ran on an idle machine, at 139 x 3 with seeds 1 to 3, before the bottleneck. 77b8ade with `layer1` and 4 bits gave 3.2, 3.8 and 5.3
steps/s over 695 steps. The partly frozen `layer2` with compression gave 8.3, 9.8 and 11.1 over 2,502 steps. Filling the pipeline costs the shorter runs more.

With outages and corrupt files, the 32-channel workload's first 86 windows took 1,092 s instead of 897 s. The machine then ran out of memory, and after two failovers,
all 90 took 1,217 s instead of 927 s. By 900 s, the clinics had uploaded 1.03 times as much for each committed window.

At d5ee141, the final workload's 90 windows took 1,206 s instead of 961 s. **That is 1.255 times as long, against a target of 1.25**, with 1.022 times the upload. The load rose from 25 to 63
during the second run, and the plan's ratio is 1.14. The three long outages, of 111, 628 and 106 s, all began in the first 420 s, and every deferred or departed sample returned.
The first 50 windows took 575 s without outages and 754 s with them, or 682 s in an earlier run at a load of about 40.

An outage costs the 45 s of its timeout and 15 s for the repeated backward phases. Left alone: gateways report contact every 10 s, so deferrals came 45 to 55 s after an outage began.

Left alone: new fixed-point units discard the activations in flight, frozen weights are sent with every window, and without pacing, a weight gradient waits behind
a whole window's activations.

## Converting codes

A step has 16 million values, and the trainer took 105 ms of CPU time for it, against 59 ms for the slowest uplink. Milliseconds of one loaded core for a step's 4-bit rows, and one run each at different loads:

| | Encode | Decode | `xray.toml` |
| --- | --- | --- | --- |
| PyTorch on the whole step, in 12 and 7 passes over memory | 100 | 44 | 8.0 steps/s |
| PyTorch on slices of 2 MiB, on the transfer threads | 25 to 50 | 10 | **3.3 steps/s**, stopped after 6 windows |
| `_quantization.c`, on the transfer threads | 16 | 10 | 13.0 steps/s |

The threads had been off, because their threshold counted the bytes of the codes, which missed it by 3%. Wrong guess: that slices and threads would do. A slice takes
about twenty calls, and in a profile the six threads spent as long in the tiny ones as in the large ones, apparently waiting for the interpreter lock. The native kernel
needs one call for 12 MiB and writes into the batch. It has PyTorch's bits, so a host without a compiler, or a GPU, keeps the old code.

## The clinic's processor

Milliseconds for an image's forward and backward pass on one thread, without decoding, from three alternating runs of `benchmarks/client_pass.py` on a
loaded Zen 5. The best convolution ran at 175 GFLOP/s there.

| | GFLOP | Roofline | 77b8ade | Channels-last | Also with the graph retained | Graph |
| --- | --- | --- | --- | --- | --- | --- |
| ResNet-18 to `layer1` | 3.2 | 19 | 79, 74, 64 | 40, 46, 53 | 33, 54, 40 | 16 MB |
| DenseNet-121 to `transition1` | 7.3 | 42 | 252, 173, 173 | 165, 154, 148 | 121, 171, 171 | 58 MB |

The noise is as large as the graph's gain, which is one forward pass: the backward pass takes 2.1 times as long as the forward pass instead of 3.2. The largest clinic has
1,420 images in flight, so their graphs would take 23 GB, and only some fit. Their inputs take 0.9 GB, which the cache now holds, so nothing is decoded twice.

Separate processes were too noisy to rank small changes, so the next variants alternated in one process. Medians of 7, with the graph retained:

| Milliseconds | ResNet-18 | DenseNet-121 |
| --- | --- | --- |
| Channels-last, the automatic chunk of 13 | 29 | 134 |
| The gradients in channels-last too | 29 | 133 |
| Also chunks of 4; of 1, which fit the cache | 29; 30 | 134; 137 |
| 1 x 1 convolutions in oneDNN, through a dilation of 2 with chunks of 13; of 4 | | 121; 114 |
| The same through chunks of 16 | | 123 |
| Frozen BatchNorm folded into the convolution before it, chunks of 4 (DenseNet: with the dilation) | 31 | 110 |
| **bfloat16 autocast**, chunks of 4 | **17** | **64** |

Wrong guess: that memory traffic explained the distance to the roofline. Three quarters of the time are convolutions, and oneDNN's own rate falls by half when the
machine is busy. PyTorch bypasses oneDNN for 1 x 1 convolutions only with one thread and fewer than 16 images, so the example's 4 threads need no trick.
The trainer's own matrix product gained nothing measurable.

Only narrower arithmetic helps, so that became `training.client_mixed_precision`. [Performance](earlier-figures.md#a-clinics-processor) has its times. Each client decides by
its own CPU, because one old host that emulated bfloat16 would slow the whole run. P6 already requires the same CPU type. The example wrote byte-identical
weights with and without a kill of two clients and of the leader (16 steps at 2 x 2). Autocast in the example's own `forward` failed first: the comparison with the
unsplit model refuses it.

Wrong guess: a limit by available memory suits simulations too. Their client processes together grew by about 30 GB, so only `gpsl client` grows its cache.
