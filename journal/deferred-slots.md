# Deferring a stalled client's slots, against pipelining

## The problem

Under the reference stalls most steps include a stalled client. gpsl keeps the slot sequence and absorbs the
stalls with stale client-side weights. The rival design keeps the weights current and changes the sequence: it
fills the step with other clients and uses the stalled client's slots later. It breaks the promise that a step is
delayed rather than biased, so the question was what that promise costs.

## The model

`experiments/deferred_slots` simulates a whole reference epoch (117,187 full steps) on the population, delays and
stall traces of `gpsl simulate`. Only round trips, stalls and 2.5 ms per step for training and commit cost time.
The timeout is 85 ms, just above the longest round trip, which favours the rival: real links have jitter. A client
that times out is skipped until its late reply arrives. A timeout in the backward phase repeats the server-side
step with replacement samples, because a step's gradient must cover exactly B samples.

- **Redraw:** quotas are drawn from the remaining samples of the available clients.
- **Catch-up:** one fixed slot sequence; deferred slots run as soon as their client answers.

Two stall settings correlate with size. Both add to the reference stalls and affect the 180 smallest clients, which
hold the whole rare class: **small-10** (10% of the time, median 2 s, at most 30 s) and **small-50** (50% of the
time, median 60 s, at most 240 s, which is below the departure timeout).

## Time

Modelled minutes per epoch, mean of three seeds (\* one seed). The pipelined rows are `benchmarks/timing_model.py`.

| Design | No stalls | Reference | small-10 | small-50 |
| --- | --- | --- | --- | --- |
| Synchronous, waits (1 × 1) | 317\* | 2,034 | 5,087\* | 244,802\* |
| Deferred, redraw | | 514 | 537 | 539 |
| Deferred, catch-up | | 512 | 533 | 538 |
| Pipelined, 128 × 16 | 1.0 | 6.9 | 31 | 441 |
| Pipelined, 128 × 32 | | 3.8 | 17 | 222 |

Deferral is 4 times faster than waiting and 74 times slower than 128 × 16. Stalls are not its main cost: without
staleness every step needs two round trips to the most distant of about 167 clients, which is 317 minutes with no
stall at all. Timeouts raise that to 3.5 round trips a step.

Its time hardly depends on the stalls, and the pipeline's does. With outages of minutes at a fifth of the clients,
128 × 16 is only 18% faster, and the automatic settings, with less staleness, would lose.

## Bias

Observed over expected counts, mean of three seeds. The variance is that of the 180 smallest clients' quota per
step, over the variance of sampling without replacement. Waiting and pipelining never change the sequence.

| Stalls | Design | Rare class: first tenth | Fifth | Last tenth | Last 1% | Variance |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | Waits | 1.01 | 1.00 | 1.00 | 1.00 | 1.00 |
| Reference | Redraw | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| Reference | Catch-up | 1.01 | 1.00 | 1.00 | 1.00 | 1.00 |
| small-10 | Redraw | 0.90 | 0.96 | 1.26 | 1.60 | 1.04 |
| small-10 | Catch-up | 1.01 | 1.00 | 1.00 | 1.00 | 1.05 |
| small-50 | Redraw | 0.52 | 0.67 | 3.13 | 9.77 | 8.07 |
| small-50 | Catch-up | 1.00 | 1.00 | 1.00 | 1.07 | 5.89 |

By size decile, smallest first, for redraw. Every decile of catch-up is within 0.01 of 1 in these two tenths.

| Stalls | Tenth | 1 | 2 | 3 to 10 |
| --- | --- | --- | --- | --- |
| small-10 | First | 0.90 | 0.90 | 1.00 |
| small-10 | Last | 1.27 | 1.26 | 1.00 |
| small-50 | First | 0.52 | 0.52 | 1.00 to 1.01 |
| small-50 | Last | 3.13 | 3.14 | 0.97 to 0.98 |

Epoch totals are exact in every design, so they reveal none of this. Catch-up keeps the means and moves the bias
into bursts, which only a variance test detects.

## Accuracy

The synthetic task, trained on the committed batches under small-50, mean of three seeds:

| Sampler | Pooled | Smallest 10% of clients |
| --- | --- | --- |
| Uniform | 91.79 | 81.70 |
| Catch-up | 91.81 | 81.48 |
| Redraw | 91.76 | 85.80 |

The guess that the bias would cost the small clients accuracy was wrong. Redraw gains them 4 points, most likely
because the epoch ends with the rare class at ten times its share, which shifts the model toward it. The model
then depends on which links were slow, and a run that stops early has seen as little as half of that class's share.

## Decision

Pipelining stays. It is far faster under the stalls that we expect, and its batches don't depend on timing.
Catch-up is the better rival: its bias cost no measurable accuracy here. Its speed would need a pipeline as well,
and that combination is unmeasured.
