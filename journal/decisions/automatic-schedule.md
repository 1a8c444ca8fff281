# An automatic schedule that earns its staleness

This describes release 0.2.0. [A staleness ramp](staleness-ramp.md) has replaced it.

## The problem

Release 263f9ca [chose the staleness](automatic-settings.md) from the run's length and the optimizer. That lost 2.4 points on the
example of docs/tasks.md and 5.5 on a sequence model, with exit code 0. The reference tolerates a staleness of 4,096, and the
sequence model loses at 4, so only a measurement can tell them apart. It must use committed values alone (P6), and only each
window's summed gradient, since the clients' own are masked. An exact step costs 1 s under the reference's stalls, so there is no
time for exact probe windows.

The [first design](#the-first-design) adjusted the staleness in every round. It was slow on the reference and still lost 3 points on
some Tasks. The present one is a trial with three outcomes, on top of the [natural-gradient update](client-update.md).

## Rounds are the cost, and steps the stake

A round costs about 7 s under the reference's stalls, whatever its length. So the first 12 rounds are short, and together take 7% of the steps.
They bring the reference's client layers near their optimum. Seven long rounds then refine them while the trainer, not the stalls, is the limit.
A constant staleness with the same number of rounds loses about 1 point on the smallest clients.

On 64 random Tasks with a large server half, that plan lost over 0.5 points on 15. The trial must reject those, and accept the reference.

## What separates them

| Signal | Result |
| --- | --- |
| The residual at the full rate | Useless. It measures the update's own noise and overshoot: 0.02 to 0.06 for the reference and for Tasks that lose 3 points. |
| The drift at the full rate | Useless. It is negative for every Task once the windows are short. |
| How much the loss still falls | Useless. The server half's annealing dominates it. |
| The gradient along the last 4 rounds' movement, in nats | It separates the clear cases, and no more than the drift does. |
| **Both, after three rounds at 15% of the rate** | The reference: a residual of 0.005 to 0.008, and a drift of 0.035 to 0.062 (18 seeds). The failing Tasks: above 0.02, or above 0.079. |

The drift grows as the rate falls, for every Task: at 8% of the rate the reference read 0.18, and nothing separated. A verdict after the first
slow round sent 1 of 8 reference runs to the cautious schedule. The reference's drift falls in the next round and a slow learner's rises, so the verdict
waits for that one.

No local signal sees a poorer local optimum. With a small server half, one Task ended 1.7 points low with a residual of 0.001. Such losses were
common where the client half had most of the parameters, so those models get no trial.

The hardest Tasks to see have two classes, noisy labels, and a few weak features among many inputs. They lose 1 to 2 points on the fast plan and
nothing with 64 rounds. One of them (index 24) still passes the trial on 1 of 3 seeds.

## After a failed trial

23 Tasks that fail it, with runs of 40,000 steps or fewer, on 3 seeds:

| Continuation | Median | Worse than −0.5 | The worst |
| --- | --- | --- | --- |
| The natural gradient, with 256 rounds | +0.38 | 3 | −2.0 |
| Exact, from the trial's weights | −0.03 | 3 | −1.2 |
| Exact, with the client half reset | −0.05 | 2 | −1.8 |
| **Exact, with both halves and the scheduler reset** | −0.05 | 1 | −5.1, on a Task whose units die at random; then −0.46 |

The first guess was to reset the client half. On a fresh Task it lost 34 points: the trained server half drove the new ReLUs inactive. The second was
to keep the weights. On fresh Tasks, SGD then lost 17 points and Adam at a low rate 1.5, since a natural gradient reaches weights at which
they are unstable or slow. A restart is the only choice that is harmless by construction: it is exact training with 3 to 7% fewer steps. With it, the
same two runs lost 0.9 and 0.35.

The restarted scheduler at first simply ended early. More seeds showed that this cost the SGD Task 2.4 ± 0.8 points: its linear decay stopped at 7% of a
rate that is barely stable. The scheduler now skips steps evenly, so that it keeps both its warm-up and its end.

The first row is tempting, as it is 100 times faster under stalls and usually more accurate. But its losses repeat on every seed, so it is used only up to a
risk of 2.2, and `gpsl tune` can verify it beyond that.

With that, the SGD Task loses 0.23 ± 0.12 (15 seeds). What remains is the price of the lost steps: 0.64 ± 0.14 on the worst of about 160 fresh Tasks (index
431, 20,000 steps), and 0.40 ± 0.08 on the next. A minimum of 25,000 steps would avoid the first but not the second, and would make the suite's CNN four times
slower. A shorter trial would not separate the reference. [Performance](../../docs/reference/performance.md#accuracy) has the results.

## The time

The reference's median fell from 356 s to 181 s (six seeds; the goal is 180). The model put three further cuts at 3 to 8 s: faster growth after the trial, a finish
at 55%, and one round fewer at the start. The last would need the limits measured again, and none was taken.

**`gpsl tune` lost something.** With the polar factor and its bias gain, it found 12 constant rounds that took 142 s on other seeds, at −0.26 and −0.11 points. The natural
gradient fails the gate on that schedule, so the search now prints the automatic one. Keeping both updates would have won that back, but only the synthetic task was seen to gain from the polar factor. A
candidate with the automatic schedule's growing windows and no probe had 16 rounds in the prototype and passed; it is the next thing to add.

## What further tests found

None of these showed in any accuracy sweep, because no random Task had the feature:

- A scheduler that unfreezes the client layers at half the run made the trial measure nothing. It passed, and the run lost 40 points. A rate of 0 now fails it.
- A layer whose gradient vanishes for 500 windows had a variance whose inverse overflowed.
- A continued run forgot the restart's offset in the scheduler, and clients that joined late met client layers that had finished.
- With early stopping, the run's length is unknown, and the restart looks like no improvement. Such a run gets no trial.

## What is not known

- The limits were set between the reference and its nearest failing neighbours. A Task whose gain lies behind a plateau can pass the trial.
- The verdict is final unless it is the fast plan. Under the cautious schedule nothing is measured, because its short windows' noise would trigger any limit.
- Large client halves fail the trial through noise alone, even where staleness would be harmless.

## The first design

It used the polar factor. This section describes ddcf53f.

### Signals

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

### The rule

At the start every model has much to learn, and the reference must reach a staleness of thousands within about 8 rounds. So the
signal is multiplied by the share of the run that is over: steps that are lost early can be made up. With a limit of 0.025, the
synthetic task and the CNN peak at 0.013 to 0.019. The sequence Tasks exceed it within about 1% of a long run, and return to exact
training for good. A return to exact training is final because gradients of exact steps look converged whenever the optimizer keeps
up, and each new trial would cost steps.

Even 42 inexact steps of 6,000 cost the sequence model 0.29 ± 0.12 points (6 seeds). With fewer than 20 samples for each
client-side parameter, the statistical excess k / 2n alone is above the limit, so such runs now get no trial.

### Rounds and the early finish

Points against centralized training; 4 to 8 seeds, standard errors 0.1 to 0.25. Times are the reference's, modelled.

| Staleness limit, earliest finish | CNN, Adam | CNN, SGD | Docs example, 16,000 steps | Time |
| --- | --- | --- | --- | --- |
| 1/28, 45% | −0.27 | −0.74 | −0.31 | 217 s |
| 1/28, 65% | 0.00 | −0.54 | +0.18 | 222 s |
| 1/28, 90% | −0.08 | −0.40 | +0.31 | 297 s |
| 1/48, 65% | +0.28 | −0.14 | +0.34 | 319 s |
| 1/48, 90% | +0.27 | +0.17 | +0.46 | 359 s |

The synthetic task passes in every row. With 1/32 and 65% for Adam, and 1/48 and 90% for SGD, the whole suite passed on fresh seeds
(the CNN at −0.30 ± 0.10 and −0.27 ± 0.09), and the reference took 273, 209, 200, 292 and 319 s.

### The suite was not enough

Of 21 further small Tasks with noise-free labels, five lost accuracy. Longer runs of them lost more. The main ones are in
`benchmarks/accuracy/small_tasks.py`. Points against exact training at 100,000 steps; 2 or 3 seeds, so differences below 0.5 are noise.

| Rule | Adam at 0.01 | Adam at 0.003 | Rare findings | Zero-initialized, SGD | Ill-conditioned | Synthetic, smallest clients |
| --- | --- | --- | --- | --- | --- | --- |
| As above | −8.4 | −2.9 | −1.2 | −2.1 | −10.9 | +0.7 |
| Movement in flight at most 1/2 of the weights | −0.3 | −1.3 | −1.9 | −1.7 | −11.5 | +0.2 |
| At most 1/4 | +0.1 | −0.9 | −2.1 | −1.7 | −8.2 | −0.5 |
| Instead: the rate follows the drift's sign | −0.1 | −0.7 | −1.4 | −1.4 | −9.5 | +0.6 |
| Also: the residual relative to a low loss | −0.1 | −0.7 | −0.8 | −1.7 | −9.5 | |
| **Also: 56 rounds, and 4 times the drift** | −0.1 | −0.4 | −0.7 | −1.2 | −3.1 | +0.7 |
| With 10 times the drift | −0.2 | −0.6 | −0.6 | | −1.5 | +0.6 |

The high rate was a plain overshoot: the weights grew twentyfold, and a negative drift read as "settled". A tighter bound on the
movement cured it, but slowed everything else. Lowering the rate after each round with a negative drift costs nothing elsewhere.

The last two Tasks are **not solved**. One of three seeds of the SGD Task also reached a non-finite loss, which pauses a run. The
residual takes the change between two windows for noise. In long windows that change is the update's own effect, so with few
parameters the residual reads far too low: on the ill-conditioned Task it stayed at 0.03, and rose to 0.15 as the staleness fell from
784 to 6. The next things to try are a round of short windows as a probe before the client layers count as settled, and whitening on
the input side, which the polar factor of a wide matrix lacks. Ten times the drift helps, but a false alarm on the reference would cost
35 hours, and 7 runs did not seem enough to exclude one.

At 6,000 steps these Tasks lost about 1 point even after a return to exact training, because the trial had taken a third of the run. So
the risk limit is now proportional to the run's length below 100,000 steps, and a run below 10,000 steps gets no trial. The price is
that the CNN and the example of docs/tasks.md, which tolerate staleness, now train exactly for most of their steps.

So the reference took 46 rounds, and 356 s.
