# The timing model

The first model had round trips, stalls and a fixed step, for one fixed schedule. It could not predict a run that its links
bound, and the X-ray example had a second model with bandwidth and nothing else. `gpsl tune` also needs schedules that vary.

| Option | Result |
| --- | --- |
| The largest of each resource's total | 215 s for the reference at 256 x 16, against about 310 s: stalls and the trainer's steps add up within a round |
| A recurrence in window order, as before | Cannot share a link: a later window's activations leave before an earlier one's gradient |
| Events in time order, with the clients as arrays (chosen) | 305, 282 and 241 s at 0.8 ms a step for the seeds that measured 309, 282 and 242 s; 0.3 s to compute |

The 117,188 windows of exact training would take a minute to simulate, so a series of equal windows is cut to 2,000 and
scaled. That gives 32 to 35 hours in 0.8 s.

## Costs

A step's time is the slope between windows of 1 and of up to 256 steps, on the real trainer. Measured in the command's own
process, a step of `wide.toml` took 976 ms, mostly in page faults. In a child with the trainer's allocator settings it takes
427 ms, so all measurements run in one.

Three constants are estimates, not measured for each Task: 2 ms for a commit, 600 MB/s for making a state durable (a 130 MB
state cost 0.2 s a window), and 40 µs of the leader for each request. A synchronous step suggests 100 µs, but at that cost
10,000 clients could not have reached their measured 1,192 steps/s.

| Workload, on a loaded machine | The first plan | Measured |
| --- | --- | --- |
| `wide.toml` | 86 s | 94 s |
| `reference.toml`, 24,000 steps at 256 x 8, seed 11 | 67 s | 77 s |
| `resnet_size.toml`, 480 steps at 8 x 8 | 104 s | 139 s |

One run each. The last misses by 26%. Its 900 simulated clients and 3 replicas shared the machine with other work, while the
model gives each its own processor, and a single 23 s wait was a sixth of that short run.

## A simulation shares one machine

On quiet 8-core machines, that model was up to 37% short: `lan.toml` 75 s against 117, the tuned reference 81 against 123, and the short
`resnet_size.toml` 129 against 204. The client hosts used 1.6 ms of CPU for each participant of a window, where the functions that the plan
times take 0.15 ms. The rest is TLS, masks, records, the event loop and cold caches.

| Option | Verdict |
| --- | --- |
| Constants for a request and a byte | They belong to one machine and one version. |
| Time more functions alone | Not built: the masks' own timing had misled in that way. |
| A calibration run of the real workload, at two window lengths | Chosen. Each kind of process gets a fixed and a per-sample CPU cost. |

The model then queues each phase's CPU time on the hosts, the gateways and the cores. What the calibration's windows take beyond that is added as
latency. Nothing is fitted to a full run. The figure for separate machines stays, since a deployment needs that one.

| Change | Effect |
| --- | --- |
| The calibration's CPU costs | `lan.toml` -55% to +7%, the tuned reference -18% to +4%, the short `resnet_size.toml` -29% to -19% |
| Spreading the replies over the busy period, or making the trainer wait for the cores | At most 2 s; dropped |
| Slowing the trainer by its share of the runnable processes | Closer for the ResNet sizes, but it would also slow a trainer that runs alone; dropped |
| Not following each commit | Each status request makes TLS connections, which had put a small Task at 1 x 1 at +37%. Then +2%. |
| 4 s of warm-up instead of 2 windows | `wide.toml` at a depth of 1: +29% to +8% |
| The trainer's allocator settings, and 5 calls for a median | One step had been timed at 624 ms instead of about 150: +49% to -11% |
| A gradient overtakes queued activations, as in the client | `wide.toml` had jumped between 81 and 100 s with the step's time. Now 78 s, against 84. |

The code under test changed between some of these pairs. Long stalls make a run's time a staircase: a window that is a second late can meet a
20 s stall. So 10% in the costs can move a short run by 0 or by 15%.

On 32 cores, the full `resnet_size.toml` first missed: 209 s against 284 for seed 1, whose virtual cores waited 379 s for their host. After
the last two changes, the plan gave 213, 205 and 187 s for seeds 1 to 3, against the same runs' 284, 229 and 220. With the CPU times that
those runs used, the model gives 233, 207 and 208 s. So it is still short by itself, and the calibration adds to that, probably because one
window in flight does not saturate the memory bandwidth. A calibration with a full pipeline is the next thing to try.

## Against runs

Measured at release 0.2.0.
`simulation_s` of `gpsl plan --json` against `train_seconds` of `gpsl simulate`, one run each. The machines are virtual, with 8 AMD EPYC
cores unless stated.

| Workload | Plan | Measured | Error |
| --- | --- | --- | --- |
| `reference.toml`, tuned (523 × 8), seeds 201, 202, 203, 205 | 141, 146, 106, 179 s | 144, 148, 100, 181 s | -2, -2, +6, -1% |
| `reference.toml`, automatic, seeds 202, 203 | 185, 131 s | 180, 133 s | +2, -2% |
| `wide.toml` | 78 s | 84 s | -7% |
| `lan.toml`, seed 2 | 103 s | 112 s | -8% |
| `resnet_size.toml` at 8 × 12, seed 2, with one leader change | 1,020 s | 980 s | +4% |
| `resnet_size.toml` on 32 Zen 3 cores, seeds 1, 2, 3; planned on another such machine | 213, 205, 187 s | 284, 229, 220 s | -24.8, -10, -15% |
| `benchmarks/accuracy/sequence.toml` with a round trip of 20 ms, not used in developing the model | 393 s | 450 s | -13% |

## Steps and windows

The cost of a window was first the difference between two timings of whole windows. With `--step-ms`, the noise of a 1 s local step stayed
in that difference, and counted for every window. The trainer now times its steps itself, and the rest of the same window is the window's cost.
Six identical plans of a Task with steps of 0.7 to 1.3 s give 138 to 140 s.

## Outages

The model used to wait out every stall, even one of 30 minutes. It now applies the leader's timeouts, with the limits of a deferral and each
client's share against the drop guard. It does not add up simultaneous outages, and at first did not train a window again. For a full epoch at
139 x 3, with rows of 33 kB and links that are up 99.9% of the time, seeds 1 to 3 take 1.12, 1.12 and 1.15 times as long as without outages, and 2.0, 2.0 and
1.7 times without deferrals.

Wrong guess: that training again is negligible. In a real run, the slowest clinic downloaded the gradients of about two windows again after each deferral, which took 15 s. The model now
repeats those windows. With the final tensors and the ramp, the same seeds take 1.26, 1.32 and 1.26 times as long. For `xray_outages.toml`, two plans gave 1,033 and 1,034 s and
44.9 and 44.7 kB up, against 1,206 s and 44.5 kB on an overloaded machine. For `xray.toml` they gave 909 and 901 s against 961. Their steps measured 23 to 33 ms, which hardly matters now
that the trainer is not the bottleneck.

## Compression

Rows, gradients and weights count as they compress at the initial weights. For `xray.toml`, the plan gave 41.5 kB up and 25.4 kB down for each
sample, and 856 s. The run measured 39.8 kB, 25.4 kB and 927 s. Nothing was fitted to it.

## Reconstruction

Squared correlation after 100 iterations, for 64 x 64 Fashion-MNIST images and the ImageNet ResNet-18:

| Method | `maxpool` | `layer1` | `layer2` | `layer3` |
| --- | --- | --- | --- | --- |
| L-BFGS (chosen; it has no rate to choose) | 0.96 | 0.53 | 0.09 | 0.01 |
| L-BFGS with a Gaussian prior of weight 0.1 | 0.93 | 0.49 | 0.08 | 0.01 |
| Adam with a cosine decay | 0.90 | 0.36 | 0.03 | 0.00 |

On the synthetic task the search recovered 3% at the first cut and 12% at the second. The second's activations follow from the
first's, so each cut now reports the maximum over itself and the later ones.
