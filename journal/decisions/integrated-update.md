# Integrating the Task's optimizer over a window

Independent Tasks later broke several of these constants. [That entry](high-adam-rate.md) has what replaced them.

## The problem

The [natural gradient](client-update.md) is another optimizer than the user's, so more rounds did not bring it closer to exact training. It
lost 1.1 points of AUROC on the findings Task with 250 to 390 rounds, and 48 of 80 random Tasks fell back to exact training: 35 hours.

A prototype took the W steps of the Task's own optimizer as one linearly implicit Euler step, with a Kronecker-factored curvature from the
windows' gradients. It passed on most random Tasks at 190 rounds, but lost on four kinds of model, for reasons unknown.

## Why the prototype lost

Points against exact training, at about 190 rounds and depth 2, in a single-process study with 2 to 4 seeds. Standard errors are 0.1 to 0.3. The Tasks are
in `benchmarks/accuracy`. Each row adds to the one above.

| Update | Transformer | Sequence | Fields |
| --- | --- | --- | --- |
| A fixed damping of 4 | −1.88 | −1.10 | −1.08 |
| A floor on Adam's denominator, and an adapted damping | −1.03 | −0.79 | −0.77 |
| The variance of each coordinate from the gradient itself, not from differences | −0.81 | −0.92 | −0.42 |
| 1.5 times the rate, a centred variance, a damping of at least 1 | −0.88 | +0.62 | +0.21 |

- **The transformer had a bug, not a limit.** The bias of the attention keys has a gradient of exactly 0, so Adam's preconditioner is 1/ε there. The
  change of basis leaked a little of each step into it, and the bias grew to 1.1 against 0.07 in exact training. The movement limit then cut the
  whole layer's step to 7 to 12%. The weights' norms showed this; no loss curve did.
- **Differences hide a slow oscillation.** At depth 2 it has a period of 6 windows, so consecutive gradients agree.
- **The damping also slows directions that need none,** because the Kronecker model cannot see that layers compensate each other. A higher rate
  restores them, while the stiff directions do not depend on the rate at all.
- **The findings and fields Tasks need the optimizer's noise.** In exact training, a tenth of the client-side rate costs them 1.3 and 21 points, and
  freezing the client layers after a fifth of the run 1.1 and 3.9. Exact training for the first 10% or the last 70% of the run still leaves a
  loss of 0.5 to 0.6, so no phase is to blame. Less damping helps them (fields −0.35 at a damping of 1) and harms the other two (−2.69, −1.92).

## What failed

| Idea | Transformer | Sequence | Fields | Compare with row |
| --- | --- | --- | --- | --- |
| A step normalized in the eigenbasis, as in SOAP and in basis rotation for delayed Adam | −2.25 | −1.97 | −0.48 | 1 |
| Noise on the released weights, at the temperature of exact training | −2.61 | −2.39 | −1.31 | 1 |
| Adam's second moment from a second sum within each window (an oracle) | −1.87 | −1.20 | −0.98 | 1 |
| Keeping the optimizer's momentum | −2.27 | −2.68 | −0.91 | 2 |
| Extrapolating the released weights | −1.13 | −1.33 | −0.43 | 2 |
| Correcting the gradient for the updates in flight | −0.88 | −1.34 | −0.62 | 2 |
| More damping for the stiffest directions | −1.41 | −1.17 | −0.64 | 2 |
| Depth 1; depth 4 | −1.34; −1.48 | −1.82; −1.33 | −0.13; −1.15 | 2 |
| No Kronecker bound under the measured variance | −1.84 | −0.60 | −0.61 | 2 |

The first was the favourite: a square root in the damping gives exactly the fluctuation of exact training. But a fluctuation that lasts for a
round is not harmless like one that lasts for a step. A measure of the distance between stale and fresh activations was not built.

## Later corrections

- An inertia of 0.8 over 1.5 rounds passed everything above, and then made random Tasks with high rates oscillate: 5 of 140 lost 0.6 to 1.8 points.
  With 0.55 over 2 rounds, twice the rate and a movement limit of 0.3, 1 of 131 did, and that one loses 0.3 on further seeds.
- A least damping of 0.3 with twice the target correlation gains the findings Task 0.25 points, and makes 4 of 122 random Tasks lose. So the least damping falls
  only for models that get many rounds.
- The damping first compared gradients one round apart. From depth 3 that is a quarter of the oscillation, where the correlation is 0, so the damping
  never rose. A unit test found it. The lag is now half the period.
- Tests on other Tasks found four more. `Adam(weight_decay)` froze a mostly unused embedding (−4.5 points), because the penalty's curvature was a layer's
  median; it is now per weight. A piecewise linear loss with a small smooth term lost its damping (−2.6). Weights with a masked gradient moved. Twice the rate let rare
  embedding rows fit noisy labels (−0.8 to −1.7), so embeddings got no gain. That cost the sequence
  and fields Tasks 1.3 and 0.8 points, since their other layers then outran the embedding. With no gain in any layer of such a half, they lose 0.3 at the same rounds.

## Why a transformer still lost

With two of its three layers at the client, it lost 0.95 points at a staleness of 13, whatever the gain and the least damping. Two of 216 random Tasks (2032 and 3051) lost 0.7.
The suspects were the missing momentum and the floor on Adam's denominator. Both were wrong. Logging each layer's damping and weight norms, beside the training loss by tenths of the
run, showed more than any accuracy had. The figures below are from 8,000 steps and 2 to 4 seeds. Exact training ends at a training loss of 0.383.

- **The damping sat at its upper limit of 64,** so the least damping could not matter. The next wrong guess was a runaway: fixed at 4 or 1, the loss is 0.444 or 0.472. Eighteen blocks
  push on the same few directions. A limit of 256 gains 0.006.
- **More rounds were worse:** 0.392, 0.386, 0.399 and 0.418 at 135, 250, 390 and 670 rounds. Windows of 6 steps differ by 1.4 to 2.2 times the variance of their own noise, against
  0.6 to 1.2 for windows of 50. They probably follow the server half's momentum, which longer windows average out.
- **The weights were a third smaller than in exact training.** There, AdamW's random walk balances the decay at √(rate / (2 × decay)), or 0.1. The damping removes the walk and keeps the decay.
  Without weight decay, Task 3051 lost nothing either.
- **Task 2032 was only slow.** Its steps were damped by 97 to 99.9% in all directions, and no constant inertia was both fast and stable.

| Change | Its own effect |
| --- | --- |
| The basis is updated after the step, not before | 3051: loss 0.052 → 0.046 (exact 0.044). Transformer at 670 rounds, with the variances also delayed: 0.418 → 0.406. Gaussian noise in a unit test shows no such bias, so the mechanism is unconfirmed. |
| An inertia of 1, halved for each coordinate whose gradient opposes its velocity | 2032: −0.73 → −0.09 points |
| A rate gain of 3 instead of 2 | Transformer at 135 rounds: 0.385 → 0.378. A gain of 4 took Task 3076 from −0.42 to +0.19. |
| The decay is reduced by the growth that the random walk would cause | Transformer at 40,000 steps: −0.79 → −0.12 points |
| A damping of up to 256 | The same: −0.12 → +0.24 |

| What failed | Result |
| --- | --- |
| An inertia that rises with the damping, without the sign test | Up to −4.8 points on 2032, and −4.1 on the transformer |
| Dropping the velocity on a reversal, instead of halving it | 0.2 to 0.6 points worse on 2032, the fields Task and the transformer |
| A longer memory of the covariance | 0.418 → 0.401 at 670 rounds, but 0.385 → 0.395 at 135 |
| Fading the update over the second half of the run | 2032: −0.92 |
| Leaving the weight decay out of the rate gain | It passed the whole suite, and nearly shipped. It is simply a third of the user's decay: `OverfittingTask`, written to test that, lost up to 1.3 points. With the random-walk rule it is at −0.11 and +0.06. |

With the basis behind the step, a rehearsal no longer matched a real run: rounding errors chose the eigenvectors of the unsampled directions, in which the step now has
components. The factors therefore start with distinct eigenvalues, from 0.95 to 1.05. The suite was measured before that change. Of its runs, 28 were repeated, and all still passed.

## The cost

Each window's last server-side step runs eagerly, to measure the loss's curvature. A client half with two 1,024-wide layers takes 0.6 s and 69 MB of state for a
window, against 17 ms and 13 MB for an exact step. Such a half trains exactly unless its staleness reaches 8.
