# Automatic pipeline settings

## The problem

Staleness buys speed and can cost accuracy. The default must stay within 0.5 points of centralized training (mean
of three seeds) with the Task's ordinary optimizer, on the synthetic task and on Fashion-MNIST, with Adam and SGD.

The first policy was the same for every optimizer, and was judged on the three seeds that tuned it. It failed the
synthetic task with SGD (−0.77 pooled at 1,150 steps, −2.09 on the smallest clients at 5,000), and passed Fashion SGD
only within noise. With an SGD rate of 0.1 it collapsed to chance in five of six Fashion runs.

Accuracies come from `experiments/automatic_settings` of commit 263f9ca, which has the code and every run:
the update rule in one process, in points against 1 × 1 with the
same batches and initial weights, ± one standard error. Adam runs at 0.001, SGD at 0.03 with momentum 0.9. A setting is
written window × depth. Synthetic figures give the pooled mix, then the smallest clients; Fashion's clients are equal
in size. Times come from `benchmarks/timing_model.py` on the reference population (0.5 ms a step, mean of five seeds),
and leave out the cost of messages.

## The policy

The trainer steps a new client-side optimizer once with a gradient of 1e-4 and once with 1e-2. If no parameter moves
more than twice as far the second time, the optimizer is scale-invariant.

| | Scale-invariant (Adam) | Scale-dependent (SGD) | The first policy |
| --- | --- | --- | --- |
| Staleness | 1/64 of the run, 2,048 at most | 1/256 of the run, 256 at most | 1/256 of the run, 512 at most |
| Epoch limit | A quarter of an epoch | A quarter of an epoch | None |
| Depth | 8 | 1 | 2 |
| Ramp | 1/8 of the run | One step every 256 | 1/16 of the run |
| Rate factor for W steps | min(W, 2√W) | W | min(W, √(3W)) |
| Optimizer steps per window | Up to 64 | Up to 2 | 1 |

A window's optimizer steps share its mean gradient and divide the rate. The first policy still completes an explicit
window or depth, so such runs are unchanged.

## Confirmation

The constants were tuned on seeds 1 to 12. The table uses seeds from 101: 12 for each cell, 9 at 117,188 steps, 8 at
18,400 and 5 at 46,000. The epoch limit was added after those seeds had run, so the cells that it changes (*) use
seeds from 201.

| Steps | Synthetic, Adam | Synthetic, SGD |
| --- | --- | --- |
| 600 | −0.19 ± 0.06, −0.09 ± 0.03 | −0.03 ± 0.01, −0.01 ± 0.01 |
| 1,150 | +1.80 ± 0.12, +0.97 ± 0.09 | −0.06 ± 0.01, −0.05 ± 0.01 |
| 2,500 | +1.28 ± 0.07, +1.94 ± 0.26 | −0.03 ± 0.01, −0.09 ± 0.05 |
| 5,000 | +0.53 ± 0.04, +2.66 ± 0.34 | −0.01 ± 0.02, +0.01 ± 0.06 |
| 20,000 | +0.20 ± 0.03, +1.00 ± 0.17 | −0.01 ± 0.02, −0.08 ± 0.06 |
| 117,188 | −0.02 ± 0.02, +0.14 ± 0.07 | +0.01 ± 0.02, −0.03 ± 0.05 |

| Steps | Fashion, Adam | Fashion, SGD |
| --- | --- | --- |
| 460 | −0.30 ± 0.04 | Synchronous |
| 1,150 | −0.17 ± 0.03 | −0.05 ± 0.01 |
| 2,300 | −0.07 ± 0.06 | −0.01 ± 0.02 |
| 4,600 | −0.07 ± 0.07 * | +0.02 ± 0.04 |
| 18,400 | −0.11 ± 0.10 * | −0.01 ± 0.04 * |
| 46,000 | −0.01 ± 0.10 * | −0.09 ± 0.07 * |

Adam's gains in short runs come from the higher client-side rate, not from staleness. The synthetic task's own
client-side optimizer (`--recipe`) gives +0.22 and +0.93 over the epoch. From 1,024 to 1,300 steps it averages about 0
but varies by 0.7 between seeds, so roughly one mean of three seeds in eight would miss the gate there.

Real `gpsl simulate` runs on one 8-core machine, one seed each, all with a passing audit:

| Run | Setting | Time | Accuracy | The study, same seed |
| --- | --- | --- | --- | --- |
| Reference epoch, seed 101 | 228 × 8 | 622 s (modelled: 525 s at 1.1 ms) | 91.80, 85.38 | 91.78, 85.69 (other batches) |
| Fashion, Adam, seed 201 | 7 × 8 | 106 s | 90.14 | 90.17 |
| Fashion, SGD, seed 101 | 17 × 1 | 245 s | 90.85 | 91.05 |

| Steps | Synchronous | The first policy | Adam | SGD |
| --- | --- | --- | --- | --- |
| 1,000 | 993 s | 713 s | 312 s | 776 s |
| 4,600 | 4,878 s | 981 s | 373 s | 1,841 s |
| 117,188 | 34 h | 1,567 s | 544 s | 5,923 s |

The tuned 256 × 16 models at 211 s. SGD pays for its accuracy with 3.8 times the first policy's epoch time.

## Where the margin ends

**A CNN on a large data set is at the gate with Adam.** Fashion-MNIST with random shifts and mirroring, run as one
epoch of 18,400 steps, stands for that case (4 to 6 seeds). It is not one of the gate's tasks.

| Setting | Accuracy | Reference epoch with these constants |
| --- | --- | --- |
| The policy, 35 × 8 | −0.49 ± 0.06 | 544 s |
| The first policy, 35 × 2 | −0.38 ± 0.10 | 1,567 s |
| 1/128 of the run, depth 4, factor √(8W) | −0.24 ± 0.09 | 1,006 s (four seeds) |
| 1/256 of the run, depth 4, factor √(8W) | −0.03 ± 0.12 | 1,724 s (four seeds) |

Other depths and higher factors at 1/64 gave −0.49 to −0.85. The policy stays at 1/64, where the gate's tasks pass
and this one is within noise of the first policy. SGD gives +0.06 ± 0.02 on it (3 seeds).

**The epoch limit treats a symptom.** Without it, long Fashion runs lose 0.42 ± 0.08 (Adam, 35 × 8, 18,400 steps),
0.52 ± 0.10 (Adam, 89 × 8, 46,000) and 0.42 ± 0.18 (SGD, 179 × 1, 46,000). The guess was that a staleness near one epoch
is the cause. The augmented run loses as much without epochs, so the cause is more likely the staleness itself. The
limit stays because it repairs these runs, and the pipeline drains after every epoch anyway. No CNN ran at 228 × 8
or 256 × 1.

**Other rates.** Fashion at 4,600 steps gives −0.14 ± 0.12 with Adam at 0.003 (8 × 8). With SGD at 0.1 it gives
−0.04 ± 0.06, and collapses only on the one seed of 12 on which centralized training does too. The synthetic task with
SGD at 0.005 gives −0.33 at 5,000 steps. No optimizer other than Adam and SGD was measured for accuracy.

## What each choice gains

**Several optimizer steps per window.** With one, the optimizer's moving averages span W times as many steps: at
W = 457, Adam's second moment spans four times the reference epoch.

| Task and setting | 1 step | 2 | 4 | 16 | 64 | W |
| --- | --- | --- | --- | --- | --- | --- |
| Synthetic Adam epoch, 457 × 4, factor √W, smallest clients | −0.70 | | | | | −0.03 |
| The same at 457 × 8, factor √(8W) | | | | −0.35 | −0.03 | −0.07 |
| Synthetic SGD, 800 steps, 3 × 1, pooled | −0.60 | −0.10 | | | | |
| Synthetic SGD at 0.005, 5,000 steps, 19 × 1, pooled | −0.77 | −0.33 | −0.12 | | | |

W steps reproduce SGD's own trajectory for a constant gradient, which was the first guess. They also remove the
momentum between windows, and with it most of the stable range of rates: 5 of 12 Fashion runs with windows of 143 or
287 collapsed. At a rate of 0.1, 4 steps collapsed on a seed that 2 steps survive. So SGD takes 2.

**The factor.** SGD needs all of W: √(16W) loses 1.69 on the smallest clients at 5,000 steps. Adam with √W loses 2.79
at 1,150 steps, and √(8W) at a rate of 0.003 loses 0.50 on Fashion, against 0.28 for 2√W.

**Depth 1 for SGD.** At equal staleness with W optimizer steps, Fashion gives −0.15 at 35 × 1 and −0.45 at 17 × 2.

**SGD's ramp.** On Fashion at a rate of 0.1 and with one optimizer step, growth every 36 steps
collapsed once in six runs, and every 128 or 256 never. Growth every 128 steps, to twice the window, would take
3,419 s for the epoch, but loses 0.55 on the synthetic task at 800 steps.

**Adam's staleness and ramp.** Fashion at 4,600 steps and depth 8, with a ramp of 1/16 and the factor √(8W):

| Staleness | 1/64 | 1/32 | 1/16 | 1/8 |
| --- | --- | --- | --- | --- |
| Accuracy | +0.10 | −0.10 | −0.45 | −0.86 |

The synthetic epoch passes at 1/32 (293 s) and fails at 1/16 (−0.98 on the smallest clients). 1/32 is not the default
because it loses 0.64 on Fashion at 18,400 steps (factor 4√W, no epoch limit), and 0.57 at a rate of 0.003. At that
rate a ramp of 1/8 instead of 1/16 gives −0.14 instead of −0.28. Depth 8 instead of 2 saves 11% of the epoch's time.

## What failed, or was not worth its code

**Adaptive limits on SGD's update.** Limits by the weights' norm, by the secant curvature and by the loss all engage on
the synthetic task, which is stable: −9.63, −13.37 and −4.55 on the smallest clients at 5,000 steps. Lowering the factor
when the gradient reverses leaves that task almost alone, but loses 0.4 to 0.6 on Fashion, and its gradual form still
collapsed at a rate of 0.1.

**Clipping gradient spikes** at twice the norm's moving average (`--clip-ratio 2`) prevented the collapses. With it, 4
optimizer steps and growth every 128 steps pass the short runs and both other rates, at 3,419 s. It adds training
state, and loses 0.53 ± 0.18 on Fashion at 46,000 steps without the epoch limit. It is the next thing to try if SGD's
time matters.

**Restoring the gradient's variance for Adam,** by alternately adding and subtracting the scaled difference of the last
two gradients. It follows centralized training closely without a rate factor (+0.05 and +0.31 over the epoch at
457 × 4), but stores a gradient, and the fixed factor is as accurate.

**Removing the client-side momentum.** SGD without it, at the same effective rate and the factor W, passes the
synthetic task at 8 × 2 and collapsed in two of three Fashion runs.

**A tuned optimizer at a window of 1.** The synthetic task's client-side recipe loses 2.74 points at 1,000 steps and
1 × 2, so the task uses it only with longer windows.
