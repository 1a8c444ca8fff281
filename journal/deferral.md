# Deferring a silent client, against waiting for it

## Problem

With links that are up 99.9% of the time, about one of 900 clinics is always offline, and all wait for it.
[Deferring every stall](deferred-slots.md) was rejected for its bias. The question was whether deferring only outages, after
45 s and within fixed limits, is worth its bias.

## Study

`python -m experiments.deferral.study POLICY OUTAGES --seed N --train` drives the real replicated state through one epoch
of 5 hours at 16 × 16, and trains the synthetic task synchronously on its batches. The pool is a quarter of the reference.
Outages have a median of 120 s and last at most 30 minutes. The 180 smallest clients hold the whole rare class.

No client departs here, so the rival always waits. Its batches do not depend on the outages. Means of seeds 1 to 3:

| Offline | Hours, waiting | Hours, deferring | Deferrals | Rare class: first tenth | Last tenth | Last 1% | Variance | Accuracy | Smallest 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Any, waiting | | | 0 | 1.00 | 1.00 | 1.04 | 1.01 | 90.69 | 77.29 |
| All, 0.1% of the time | 11.2 | 6.2 | 76 | 1.00 | 1.00 | 1.03 | 1.00 | 90.70 | 77.43 |
| Smallest 180, 2% | 43.4 | 8.9 | 302 | 0.97 | 1.08 | 1.21 | 1.01 | 90.67 | 77.38 |
| Smallest 180, 15% | 304.7 | 25.4 | 4,223 | 0.71 | 2.17 | 5.54 | 2.93 | 90.65 | 79.66 |

The rare class's columns are observed over expected counts. The variance is that of the smallest clients' quota per step, over
that of sampling without replacement.

**Wrong guess: that the limits bound the bias.** They bound one deferral. A client that is offline a fraction of the time is
short by at least that fraction early in the epoch, and catches up at its end. At 15% the epoch ends with the rare class at
5.5 times its share. That gains the small clients 2.4 points, and makes the model depend on which links failed. The audit does
not see it, because it tests each span against the pool of the clients that were present.

## Decision

Deferral is the default. At 0.1% it has no measurable bias and saves 45% of the time. Where its bias is large, waiting takes 12
times as long. `deferral_timeout_s` at or above `departure_timeout_s` turns it off.

A simulated client that failed on every request was deferred, returned and reset its timer for ever. A client is now deferred again
only after it has served a committed window.
