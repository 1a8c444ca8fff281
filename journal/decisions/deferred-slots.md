# Deferring a stalled client's slots, against pipelining

## The problem

Under the reference stalls most steps include a stalled client. gpsl keeps the slot sequence and absorbs the
stalls with stale client-side weights. The rival design keeps the weights current and changes the sequence: it
fills the step with other clients and uses the stalled client's slots later. It breaks the promise that a step is
delayed rather than biased, so the question was what that promise costs.

## The design

`experiments/deferred_slots` has the rival as a running system and as a discrete-event model. Both run the same step
loop on the population, delays and stall traces of `gpsl simulate`. An epoch of the system would take ten hours, so
it runs a short epoch to test the model, and the model gives the whole epoch.

A client that times out is skipped until its late reply arrives. A timeout in the backward phase repeats the
server-side step with replacement samples, because a step's gradient must cover exactly B samples.

- **Redraw:** quotas are drawn from the remaining samples of the available clients.
- **Catch-up:** one fixed slot sequence; deferred slots run as soon as their client answers.

Two stall settings correlate with size. Both add to the reference stalls and affect the 180 smallest clients, which
hold the whole rare class: **small-10** (10% of the time, median 2 s, at most 30 s) and **small-50** (50% of the
time, median 60 s, at most 240 s, which is below the departure timeout).

## The running system

One server process and three client hosts train the synthetic task, with one loopback connection for each of the 900
clients and wall-clock timeouts. There is no replication, disk write or TLS, and requests go to the most distant
clients first. All of this favours the rival. The pool is 1/200 of the reference: 150,000 samples, 2 to 2,000 per
client, 585 steps. The runs had four cores of a 32-core AMD EPYC virtual machine, whose total load varied up to 87%.

**It trains correctly.** After 29 steps with hundreds of timeouts, the weights are within 5e-6 of centralized
training on the committed batches (two runs). After 585 steps they differ by up to 0.18, which looked like a bug.
But centralized training differs from itself by up to 0.11 when only the rows of each batch are reordered (nine
trials), so that comparison says little on a long run.

### Speed

Steps a second. The **original** model charges round trips, stalls and 2.5 ms per server-side pass. The system
showed that this is too little: a round trip takes 2 to 4 ms longer than its link at the median, and the server
computes for 5 to 11 ms per committed step, which includes repeated passes. The **corrected** model charges 3 ms per
reply and 5 ms per pass. Model figures are means of 20 sampler seeds on the same workload and stall traces.

Redraw, one run at a time. The correction was fixed before these runs.

| Stalls | Timeout | Seed | System | Original | Corrected | False timeouts, of all |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | 85 ms | 1 | 3.02 | 3.73 | 3.50 | 2,128 of 3,087 |
| Reference | 85 ms | 2 | 3.39 | 3.86 | 3.66 | 984 of 1,767 |
| Reference | 85 ms | 3 | 3.51 | 3.83 | 3.60 | 79 of 951 |
| Reference | 100 ms | 1 | 3.23 | 3.50 | 3.32 | 627 of 1,477 |
| small-10 | 100 ms | 1 | 3.12 | 3.33 | 3.17 | 21 of 1,112 |

Three seeds at once on the same four cores, with a timeout of 100 ms. Model runs shared them at idle priority from
the small-10 rows on, and the two small-50 rows overlapped for about a minute.

| Stalls | Design | System, seeds 1 to 3 | System | Original | Corrected | False timeouts |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | Redraw | 3.15, 3.25, 3.15 | 3.19 | 3.59 | 3.38 | 80% |
| Reference | Catch-up | 2.84, 3.10, 2.89 | 2.94 | 3.59 | 3.40 | 72% |
| small-10 | Redraw\* | 2.43, 2.63, 2.51 | 2.52 | 3.42 | 3.23 | 88% |
| small-10 | Catch-up | 2.93, 3.02, 2.91 | 2.95 | 3.44 | 3.25 | 61% |
| small-50 | Redraw | 2.22, 2.62, 2.59 | 2.46 | 2.39 | 2.43 | 57% |
| small-50 | Catch-up | 2.60, 2.69, 2.81 | 2.70 | 2.79 | 2.77 | 67% |

\* An outlier: it ran during the machine's highest load. Seed 1 alone gave 3.12, in the first table.

**The CPU limit causes false timeouts,** which are those that the client's stall trace does not explain. The longest
round trip is 80 ms, and a host that is descheduled delays 300 clients at once. The two runs with under 100 false
timeouts are 6% and 8% slower than the original model, and within 3% of the corrected one. The others are up to 22%
slower than the corrected model, by mean of three seeds. A trial with all four processes on one core had 5,784 false
timeouts in 117 steps and ran at 1.1 steps a second. Separate machines would remove this contention and add jitter.

Under small-50 the short epoch ends by waiting for stalled clients, which hides the processing time, so those rows
test the speed less than the others.

### Bias

Observed over expected counts of the rare class, and the variance ratio defined under "Bias in a whole epoch". Each
cell is the system's mean of three seeds, then the original model's. A tenth holds only about 100 rare samples, so a
system figure has a standard error of about 0.05 for a tenth, 0.1 to 0.6 for the last 1%, and 0.03 for the variance
(1.5 under small-50).

| Stalls | Design | First tenth | Fifth | Last tenth | Last 1% | Variance |
| --- | --- | --- | --- | --- | --- | --- |
| Reference | Redraw | 0.96, 1.00 | 1.05, 1.00 | 0.97, 1.00 | 0.86, 1.01 | 1.01, 1.00 |
| Reference | Catch-up | 1.03, 1.00 | 0.97, 0.99 | 1.01, 1.01 | 1.04, 0.99 | 0.99, 0.98 |
| small-10 | Redraw | 0.90, 0.88 | 0.89, 0.97 | 1.22, 1.26 | 1.21, 1.53 | 1.03, 1.02 |
| small-10 | Catch-up | 1.03, 0.98 | 0.98, 0.99 | 1.00, 1.00 | 1.07, 1.00 | 1.04, 1.04 |
| small-50 | Redraw | 0.44, 0.47 | 0.58, 0.57 | 2.77, 2.83 | 13.1, 14.1 | 18.3, 25.1 |
| small-50 | Catch-up | 0.51, 0.53 | 0.78, 0.74 | 1.37, 1.64 | 4.6, 7.5 | 5.1, 10.5 |

Under the reference stalls and small-10, the 120 tenths deviate from the model by 0.9 of its standard deviation
(root mean square), which is sampling noise. False timeouts add no visible bias; a client's delay and host do not
depend on its size here.

Under small-50 the model overstates the end of the epoch by more than noise. The likely cause is the step rate: a
stall is as long as this epoch, and a slower run reaches its last steps after more stalls have ended. A model that
is slowed further (30 ms per pass) crosses the system's figures: its last three columns are 1.20, 4.0 and 4.8 for
catch-up, and 2.64, 11.7 and 16.7 for redraw. The short epoch also shows what the whole one hides: catch-up keeps
the means only over spans much longer than a stall.

## Time of a whole epoch

Modelled minutes for 117,187 steps, mean of three seeds (\* one seed). The pipelined rows are
`benchmarks/timing_model.py` at 0.5 ms a step; [reference-epoch.md](reference-epoch.md) has the measured epochs.

| Design | Model | No stalls | Reference | small-10 | small-50 |
| --- | --- | --- | --- | --- | --- |
| Synchronous, waits (1 × 1) | Original | 317\* | 2,034 | 5,087\* | 244,802\* |
| Synchronous, waits (1 × 1) | Corrected | | 2,070 | | |
| Redraw, 85 ms | Original | | 514 | 537 | 539 |
| Catch-up, 85 ms | Original | | 512 | 533 | 538 |
| Redraw, 85 ms | Corrected | | 547 | | |
| Redraw, 100 ms | Corrected | | 580 | 611 | 614 |
| Catch-up, 100 ms | Corrected | | 577 | 605 | 603 |
| Pipelined, 128 × 16 | | 1.0 | 6.9 | 31 | 441 |
| Pipelined, 128 × 32 | | | 3.8 | 17 | 222 |

The correction adds 6% at 85 ms. The system's three step rates at 85 ms extrapolate to 556, 576 and 647 minutes.

Deferral is 3.8 times faster than waiting and about 80 times slower than 128 × 16. Stalls are not its main cost:
without staleness every step needs two round trips to the most distant of about 167 clients, which is 317 minutes
with no stall at all. Timeouts raise that to 3.6 round trips a step.

Its time hardly depends on the stalls, and the pipeline's does. With outages of minutes at a fifth of the clients,
128 × 16 takes only 18% to 28% less time, and the automatic settings, with less staleness, would lose.

## Bias in a whole epoch

Observed over expected counts in the original model at 85 ms, mean of three seeds. The variance is that of the 180
smallest clients' quota per step, over the variance of sampling without replacement. Waiting and pipelining never
change the sequence. The corrected model at 100 ms gives the same figures within 0.03, except catch-up's variance
under small-50, which is 5.21.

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

The synthetic task, trained on the original model's whole epoch under small-50, mean of three seeds:

| Sampler | Pooled | Smallest 10% of clients |
| --- | --- | --- |
| Uniform | 91.79 | 81.70 |
| Catch-up | 91.81 | 81.48 |
| Redraw | 91.76 | 85.80 |

The guess that the bias would cost the small clients accuracy was wrong. Redraw gains them 4 points, most likely
because the epoch ends with the rare class at ten times its share, which shifts the model toward it. The model
then depends on which links were slow, and a run that stops early has seen as little as half of that class's share.

## Decision

Pipelining stays. It is far faster under the stalls that we expect, and its batches don't depend on timing. The
running system reproduced the modelled bias, and showed that the original time estimate was optimistic.
Catch-up is the better rival: its bias cost no measurable accuracy here. Its speed would need a pipeline as well,
and that combination is unmeasured.
