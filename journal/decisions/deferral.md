# Deferring a silent client, against waiting for it

## Problem

With links that are up 99.9% of the time, about one of 900 clinics is always offline, and all wait for it.
[Deferring every stall](deferred-slots.md) was rejected for its bias. The question was whether deferring only outages, after
45 s and within fixed limits, is worth its bias.

## Study

`python -m experiments.deferral.study POLICY OUTAGES --seed N --train` drives the real replicated state through one epoch
of 5 hours at 16 × 16, and trains the synthetic task synchronously on its batches. The pool is a quarter of the reference.
Outages have a median of 120 s and last at most 30 minutes. The 180 smallest clients hold the whole rare class.

At first, the limits covered only one deferral. No client departs here, so the rival always waits. Its batches do not depend on the outages. Means of seeds 1 to 3:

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

## A limit on each client's total

A client that misses a fraction x of the remaining rows has 1 / (1 − x) times its share of the rest, and these factors multiply. Three
things left the product unbounded:

- Deferrals could repeat without limit: 23 times a client at 15%.
- 5% of the epoch is all that remains near its end, and 1% of the remaining slots is no limit for a tiny client.
- A return kept the planned windows, which were not counted, and which last about as long as an outage.

One rule covers all three: a client's fractions x add up to at most a limit, so the product is at most 1 / (1 − limit). A limit on a
client's actual share would need no state, but it depends on the draws, and is mostly noise for a client with 75 samples.

| Limit | Largest factor | Hours at 0.1% | Returns that select the windows anew |
| --- | --- | --- | --- |
| 5% | 1.05 | 7.3 | 43 |
| 10% | 1.11 | 6.8 | 23 |
| **20%** | 1.25 | 6.4 | 9 |
| None | | 6.2 | 2 |

The model does not charge for those selections. Each repeats at most 256 steps, or 0.04 hours. With 20%, and the same seeds:

| Offline | Hours | Deferrals | Rare class: first tenth | Last tenth | Last 1% | Variance | Accuracy | Smallest 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All, 0.1% of the time | 6.4 | 76 | 1.00 | 1.00 | 1.03 | 1.01 | 90.70 | 77.42 |
| Smallest 180, 2% | 10.5 | 309 | 0.97 | 1.07 | 1.14 | 1.01 | 90.66 | 77.37 |
| Smallest 180, 15% | 177.4 | 2,676 | 0.71 | 1.27 | 1.30 | 1.16 | 90.63 | 78.22 |

Undisturbed, these seeds have 1.04 in the last 1%. The price at 15% is 7 times the hours.

With `--depart`, an outage of over 300 s ends in a departure, as in a real run. Its length is not counted, because only dropping
the client's samples could limit it. The windows that its return keeps are. Seed 1 at 15%:

| | Hours | Last tenth | Last 1% | Variance |
| --- | --- | --- | --- | --- |
| Deferring without the limit | 25 | 2.25 | 5.93 | 3.61 |
| Deferring with it | 85 | 1.41 | 1.57 | 1.23 |
| Departures alone, with it | 142 | 1.35 | 1.44 | 1.09 |

`outages.toml` on real processes took 704 s without the limit and 668 s with it, in one run each on an overloaded machine. Both had the
same two deferrals, and the limit ended neither.

## Decision

Deferral is the default, with the limit of 20%. At 0.1% it has no measurable bias and saves 43% of the time.
`deferral_timeout_s` at or above `departure_timeout_s` turns it off.

A simulated client that failed on every request was deferred, returned and reset its timer for ever. A client is now deferred again
only after it has served a committed window.
