# An automatic schedule that earns its staleness

## The problem

Release 263f9ca [chose the staleness](automatic-settings.md) from the run's length and the optimizer. That lost 2.4 points on the
example of docs/tasks.md and 5.5 on a sequence model, with exit code 0. The reference tolerates a staleness of 4,096, and the
sequence model loses at 4, so only a measurement can tell them apart. It must use committed values alone (P6), and only each
window's summed gradient, since the clients' own are masked. An exact step costs 1 s under the reference's stalls, so there is no
time for exact probe windows.

## Signals

All were logged on the same runs, with a staleness that grows to about 2,000 or more over 100,000 steps. The synthetic task ends as
accurate as centralized training there. The two sequence Tasks are 30 to 90 points behind exact training at a fifth of the run.

| Signal | Synthetic | Sequence | Recall | Verdict |
| --- | --- | --- | --- | --- |
| The loss change that is in flight, as a share of the loss | up to 0.53 | up to 0.6 | up to 0.24 | Useless |
| Agreement of gradients across the delay | −0.09 to 0 | −0.2 to +0.3 | −0.7 to +0.6 | Negative for any overshoot |
| Agreement with earlier rounds (*drift*) | −0.05 | 0 to +0.27 | −0.1 to +0.45 | Good until the rate is high enough to overshoot |
| Score statistic of whitened gradients (*residual*), in nats | 0.12, falling to 0.001 | 0.7 to 8 | 0.5 to 10 | **Separates them at every step** |

The first guess was that harmless staleness means little loss in flight. The opposite holds: the synthetic task overshoots
throughout, with half its loss in flight, and annealing repairs it all. What matters is whether the client layers have anything left
to learn.

The residual is k·ρ / (1 − ρ) / 2n, for k parameters, n samples in a window, and the correlation ρ of consecutive whitened gradients.
With elementwise whitening it read 42 nats on a CNN whose loss was 2.3, because correlated elements count many times. The polar
factor, which the update computes anyway, gives 5. The drift remains as a second signal for client halves with few parameters, where
the cap on ρ bounds the residual.

## The rule

At the start every model has much to learn, and the reference must reach a staleness of thousands within about 8 rounds. So the
signal is multiplied by the share of the run that is over: steps that are lost early can be made up. With a limit of 0.025, the
synthetic task and the CNN peak at 0.013 to 0.019. The sequence Tasks exceed it within about 1% of a long run, and return to exact
training for good. A return to exact training is final because gradients of exact steps look converged whenever the optimizer keeps
up, and each new trial would cost steps.

Even 42 inexact steps of 6,000 cost the sequence model 0.29 ± 0.12 points (6 seeds). With fewer than 20 samples for each
client-side parameter, the statistical excess k / 2n alone is above the limit, so such runs now get no trial.

## Rounds and the early finish

Points against centralized training; 4 to 8 seeds, standard errors 0.1 to 0.25. Times are the reference's, modelled.

| Staleness limit, earliest finish | CNN, Adam | CNN, SGD | Docs example, 16,000 steps | Time |
| --- | --- | --- | --- | --- |
| 1/28, 45% | −0.27 | −0.74 | −0.31 | 217 s |
| 1/28, 65% | 0.00 | −0.54 | +0.18 | 222 s |
| 1/28, 90% | −0.08 | −0.40 | +0.31 | 297 s |
| 1/48, 65% | +0.28 | −0.14 | +0.34 | 319 s |
| 1/48, 90% | +0.27 | +0.17 | +0.46 | 359 s |

The synthetic task passes in every row, and its signals equal the CNN's, so the CNN sets the constants: 1/32 and 65% for Adam, 1/48
and 90% for SGD. **That is why the automatic reference epoch misses 180 s**: it has about 32 rounds, 8 of them in the growth from
1 × 1, and 180 s allows about 14.

## What is not known

- All five held-out Tasks train exactly from the first step, by the rule on samples or by their optimizer. They show that the
  default is safe for them, and nothing about the measurement.
- Large client halves get no speed by default, even where staleness would be harmless. With 158,000 parameters and the short windows
  that memory allows, the residual's noise alone should exceed the limit within the first tenth of the run (calculated, not run).
- The risk limit has a margin of only 1.3 to 2 on the reference. Exceeding it costs time, not accuracy.
- A plateau with no gradient at all would look converged. The recall Task's plateau shows a residual of 3 to 10.
