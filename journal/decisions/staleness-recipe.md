# The client-side optimizer at a staleness of 4,096 steps

**Decision.** The reference epoch runs at 256 x 16 with `client_lr_power = 0.5` and no ramp. Above 1 x 1 the
synthetic task's client-side optimizer is Adam(1e-3) with betas (0.5, 0.95) and 8 times the rate for the
biases. The server side, the model and the data are unchanged.

Accuracies come from `experiments/staleness` of commit 263f9ca, a single-process implementation of the update rule,
not from cluster runs. That commit has the code and every run. A difference is in points
against centralized training with the same seed, and so the same population, initial weights, batches and
100,000 held-out samples. "Small" is the mix of the smallest 10% of the clients. The gate is -0.5 on both.

## The problem

Epoch seconds from `benchmarks/timing_model.py`, at 0.5 ms a step:

| Window x depth | Staleness | Seeds 1, 2, 3 | Median |
| --- | --- | --- | --- |
| 128 x 16 | 2,048 | 533, 392, 324 | 392 |
| 128 x 24 | 3,072 | 344, 302, 248 | 302 |
| 128 x 28 | 3,584 | 282, 249, 231 | 249 |
| 64 x 64 | 4,096 | 246, 215, 219 | 219 |
| 128 x 32 | 4,096 | 246, 215, 219 | 219 |
| 256 x 16 | 4,096 | 247, 215, 219 | 219 |
| 512 x 8 | 4,096 | 250, 228, 224 | 228 |
| 128 x 32, ramp 32 | 4,096 | 297, 247, 227 | 247 |

- The product matters and the shape hardly does. 300 s needs nearly the whole staleness limit.
- The trace matters: over seeds 1 to 20, 128 x 32 takes 133 to 316 s (median 208), and one seed exceeds 300 s.
- The step time counts about 1.4 times, probably because a longer run meets more long stalls. At 128 x 32 the
  median is 219 s at 0.5 ms, 301 s at 1 ms and 338 s at 1.5 ms. A commit latency of 200 ms adds only 9 s.

At that staleness, Adam with beta1 = 0.5 fails the gate. Over seeds 1 to 3 it gives -0.40 pooled and -1.20
small at 128 x 32, and -0.41 and -1.33 at 256 x 16.

## Each change alone

128 x 32, seed 1. Two implementations of one recipe that differ only in rounding were 0.16 and 0.35 apart
on the small mix (seeds 1 and 2), so smaller differences are noise. Activity is the fraction of the cut's
ReLU outputs that are positive; centralized training ends at 0.73.

| Change | Pooled | Small | Activity |
| --- | --- | --- | --- |
| Plain Adam | -0.39 | -1.13 | 0.58 |
| beta1 = 0.5 | -0.34 | -1.09 | 0.59 |
| beta2 = 0.95 | -0.24 | -0.27 | 0.60 |
| Weight decay 0.3 | -0.11 | -0.63 | 0.69 |
| **Bias rate x 8** | **+0.15** | **+0.18** | 0.88 |

With beta1 = 0.5 as the starting point (-0.34, -1.09):

| Change | Pooled | Small | Activity |
| --- | --- | --- | --- |
| Rate 3e-4 | -0.40 | -1.18 | 0.58 |
| Rate 3e-3 | -0.33 | -0.97 | 0.60 |
| Ramp 16 | -0.35 | -0.96 | 0.58 |
| 64 x 64, rate 7e-4 | -0.32 | -1.02 | 0.59 |
| Muon without momentum | -0.30 | -0.91 | 0.55 |
| Delay compensation (a pull toward the stale weights) | -0.27 | -0.80 | 0.59 |
| Optimistic update (4 times the update's last change) | -0.30 | -0.72 | 0.60 |
| beta2 = 0.95 | -0.20 | -0.52 | 0.61 |
| Weight decay 0.3 | -0.11 | -0.45 | 0.70 |
| Bias rate x 4 | -0.01 | +0.18 | 0.77 |

Combinations with betas (0.5, 0.95):

| Further changes | Pooled | Small | Activity |
| --- | --- | --- | --- |
| Weight decay 0.3 | +0.01 | -0.17 | 0.71 |
| Weight decay 1 | +0.13 | -1.17 | 0.90 |
| Weight decay 0.3, compensation 1 | -0.03 | -0.76 | 0.66 |
| Weight decay 0.3, compensation 2, rate 3e-3 | +0.14 | +0.19 | 0.71 |
| Weight decay 0.3, Muon without momentum, rate 2e-3 | +0.26 | +0.06 | 0.81 |
| Weight decay 0.3, bias rate x 0.2 | -0.38 | -1.42 | 0.54 |
| Weight decay 0.3, bias rate x 4 | +0.35 | +0.28 | 0.97 |
| Bias rate x 4 | +0.23 | +0.47 | 0.84 |
| **Bias rate x 8** | **+0.23** | **+0.67** | 0.93 |
| Weight decay 0.1, bias rate x 8 | +0.25 | +0.44 | 0.96 |

## The wrong guess, and what the weights showed

The first guess was that delayed gradients leave the weights oscillating or badly converged, so that a lower
rate, preconditioning or delay compensation would be the fix. None passes alone, a tenfold range of rates
changes nothing, and the failing runs had converged: 0.03% of the weights' energy lay outside the signal
subspace, as in centralized training.

What differed was the ratio of mean bias to weight RMS: 11 in centralized training and 4 at 128 x 32. The
weights grow and the biases do not keep up, so more ReLUs are inactive. Our reading is that the 32 units then
pass less of the 16-dimensional signal to the server. The bias rate tests it in both directions: x 0.2 costs
1.25 points on the small mix and x 4 gains 0.45. Activity is not the whole explanation: beta2 helps without
changing it, and strong weight decay raises it but hurts the small mix.

Weight decay adds nothing once the bias rate is higher. Muon and compensation need a custom optimizer, while
the chosen recipe is stock Adam with two parameter groups. Shampoo and other values of `client_lr_power`
were not run; without a ramp, the power only rescales the rate.

## Confirmation

Means of three seeds with the committed optimizer. The recipe was fixed before seeds 4 to 9 ran.

| Setting | Seeds | Centralized: pooled, small | Pooled | Small |
| --- | --- | --- | --- | --- |
| 256 x 16 | 1 to 3 | 91.79, 81.70 | +0.23 | +0.69 |
| 256 x 16 | 4 to 6 | 92.06, 82.93 | +0.20 | +0.40 |
| 256 x 16 | 7 to 9 | 91.46, 81.60 | +0.28 | +0.74 |
| 128 x 32 | 1 to 3 | | +0.18 | +0.53 |
| 128 x 32 | 4 to 6 | | +0.26 | +0.56 |
| 128 x 32 | 7 to 9 | | +0.29 | +0.63 |
| 128 x 16 | 1 to 3 | | +0.22 | +0.79 |
| 8 x 8, 3,000 steps | 1 to 3 | 82.54, 45.29 | +0.57 | +2.30 |
| 2 x 4, 3,000 steps | 1 to 3 | | +0.98 | +2.43 |

No full-epoch run of the recipe was below its baseline; the worst short run was -0.33 on the small mix. On
seed 1 alone, 32 x 8 gives +0.31 and +0.52, and 512 x 8 gives +0.23 and +0.27. Plain Adam at 8 x 8 in 3,000
steps gives -1.46 and -1.31. 256 x 16 and 128 x 32 are equal in accuracy and modelled time, and 256 x 16 has
half the windows, so about half the messages and commits.

## The recipe helps centralized training too

Staleness does not improve accuracy: the recipe is a better optimizer for this model. With the bias rate x 8
on the first layer, centralized training gains +0.14 pooled and +0.48 small over an epoch (seeds 1 to 3).
Against that stronger baseline, 256 x 16 is at +0.09 and +0.21, which is within the noise and passes.

In 3,000 steps the same change gains centralized training +1.38 and +3.77. Against it, 8 x 8 is 0.8 and 1.5
points worse, so in a short run the recipe hides a real cost of staleness.

The recipe exploits this task, where a nearly linear client layer loses nothing. It is no evidence that a
staleness of 4,096 is safe for another model, and it must not inform the automatic settings.
