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

| Workload, on a loaded machine | Plan | Measured |
| --- | --- | --- |
| `wide.toml` | 86 s | 94 s |
| `reference.toml`, 24,000 steps at 256 x 8, seed 11 | 67 s | 77 s |
| `resnet_size.toml`, 480 steps at 8 x 8 | 104 s | 139 s |

One run each. The last misses by 26%. Its 900 simulated clients and 3 replicas shared the machine with other work, while the
model gives each its own processor, and a single 23 s wait was a sixth of that short run.

## Reconstruction

Squared correlation after 100 iterations, for 64 x 64 Fashion-MNIST images and the ImageNet ResNet-18:

| Method | `maxpool` | `layer1` | `layer2` | `layer3` |
| --- | --- | --- | --- | --- |
| L-BFGS (chosen; it has no rate to choose) | 0.96 | 0.53 | 0.09 | 0.01 |
| L-BFGS with a Gaussian prior of weight 0.1 | 0.93 | 0.49 | 0.08 | 0.01 |
| Adam with a cosine decay | 0.90 | 0.36 | 0.03 | 0.00 |

On the synthetic task the search recovered 3% at the first cut and 12% at the second. The second's activations follow from the
first's, so each cut now reports the maximum over itself and the later ones.
