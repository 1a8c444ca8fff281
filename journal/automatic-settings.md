# Automatic pipeline settings

## The problem

Staleness buys speed and can cost accuracy. The default must stay within 0.5 points of centralized training (mean
of three seeds) with the Task's ordinary optimizer, and the engine knows only the step count and the tensor sizes.

Accuracies come from `experiments/automatic_settings`: the update rule in one process, against 1 × 1 with the same
batches and initial weights. Its windows ignore epoch boundaries. Adam runs at 0.001, SGD at 0.03 with momentum 0.9.
A setting is written window × depth. Times come from `benchmarks/timing_model.py` on the reference population (mean
of five seeds with stalls); they leave out the cost of messages.

## The policy

- Staleness is `total_steps // 256`, at most 512. The depth is 2 and the window takes the rest.
- The window grows from 1 during the first sixteenth of the run.
- The client-side rate is multiplied by min(W, √(3W)) for a window of W steps. With an explicit depth the 3 becomes
  6 / depth, and at least 1, so deep pipelines keep the power 0.5.

Difference from centralized training, in points. Synthetic cells give the pooled mix, then the smallest clients.

| Steps | Setting, power | Fashion, Adam | Fashion, SGD | Synthetic, Adam | Synthetic, SGD |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 1 × 2 | | −0.21 | −0.08, −0.01 | −0.21, −0.12 |
| 1,150 | 2 × 2, 1.0 | +0.02 | −0.13 | +3.40, +1.71 | **−0.77**, −0.42 |
| 2,300 | 4 × 2, 0.9 | −0.10 | −0.21 | | |
| 2,500 | 4 × 2, 0.9 | | | +1.65, +3.25 | −0.48, **−1.19** |
| 4,600 | 8 × 2, 0.76 | −0.23 | −0.41 | | |
| 5,000 | 9 × 2, 0.75 | | | +0.53, +2.53 | −0.32, **−2.09** |
| 18,400 | 35 × 2, 0.65 | | −0.45 | | |
| 20,000 | 39 × 2, 0.65 | | | +0.11, +0.61 | −0.12, **−0.93** |
| 117,188 | 228 × 2, 0.6 | | | −0.01, −0.16 | |

The synthetic task as defined (Adam) and Fashion-MNIST pass. The Fashion SGD margins are within noise: a nearly
identical setting (ramp 36 instead of 42, power 0.75) gave −0.18 instead of −0.41. The policy was chosen on these
same seeds.

**The last column fails.** It swaps the synthetic task's optimizer for SGD, as a stand-in for an unknown model. Those
runs end before they converge, and a factor below W lowers SGD's effective rate on the client half. The policy never
diverged, but it guarantees nothing: compare with 1 × 1 once for a new model.

| Steps | Synchronous | Automatic | Synchronous, no stalls | Automatic, no stalls |
| --- | --- | --- | --- | --- |
| 1,000 | 993 s | 713 s | 162 s | 81 s |
| 4,600 | 4,878 s | 981 s | 747 s | 54 s |
| 117,188 | 34 h | 1,567 s | 5.3 h | 85 s |

For comparison, the tuned 128 × 16 models at 366 s. The full epoch's synchronous times are from
[deferred-slots.md](deferred-slots.md).

## What each choice gains

**Depth 2.** The first guess was to prefer depth to width, since a window of 1 leaves the learning rate alone. That
holds for Adam and is wrong for SGD with momentum on the CNN: at 1,150 steps, 1 × 4 loses 1.10 points and 2 × 2 loses
0.38. Depth buys little time at equal staleness. Fashion SGD at 4,600 steps, staleness 16:

| Setting | With stalls | Power 0.5 | Power 0.75 |
| --- | --- | --- | --- |
| 1 × 16 | 816 s | Not run | Not run |
| 4 × 4 | 872 s | +0.04 | **−0.56** (with a ramp) |
| 8 × 2 | 967 s | −0.38 | −0.18 |
| 16 × 1 | 1,033 s | −0.33 | −0.26 |

4 × 4 at power 0.5 is the best here, but short runs need the higher power. Depth 1 would leave the trainer idle while
the clients work.

**The power.** The square root is too small for a run that hasn't converged. Synthetic Adam at 1,000 steps and 3 × 1
loses 3.17 points at power 0.5 and gains 1.26 at 0.75; at 2,500 steps and 9 × 1 it is −1.65 against +0.80. Long runs
have wide windows, where a power near 1 would multiply the rate by hundreds. √(3W) joins the two cases.

**The ramp.** It costs 18% of the reference epoch's time (1,567 s against 1,333 s) and gains nothing on the synthetic
task (−0.16 against −0.11), or at a window of 8. It protects wide windows on other models: Fashion SGD at 228 × 2 for
9,200 steps reaches 90.07% with it and 88.53% without (one seed).

**1/256 of the run.** Twice the staleness is about 35% faster (625 s at 4,600 steps) and passes on Fashion-MNIST at
that length: 16 × 2 with a ramp gives −0.18 with Adam and −0.11 with SGD. It is not the default because the longer SGD
run has no margin left, and the synthetic epoch fails at 256 × 4 (−0.62 on the smallest clients).

**At most 512.** Nothing much wider than 228 × 2 was measured on the CNN, and the rate factor keeps growing.

## What failed

**Removing the client-side momentum.** A window already averages gradients, so momentum only adds delay. SGD without
it, at the same effective rate and power 1, repairs the failing column: synthetic SGD at 5,000 steps and 8 × 2 gives
+0.08 and +0.06. On Fashion-MNIST the same setting collapsed to 10% in two of three seeds, and in one of three at
power 0.75. The engine therefore leaves the optimizer alone.

**A tuned optimizer at a window of 1.** The synthetic task's own client-side recipe, made for 128 × 32, is better than
plain Adam under the automatic settings from 2,500 steps on (+0.19 and +0.56 over the full epoch). At 1,000 steps and
1 × 2 it loses 2.74 points. `--recipe` measures it.
