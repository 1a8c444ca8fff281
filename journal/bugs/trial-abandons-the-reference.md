# The trial abandoned the reference for some seeds

## How it showed

On separate machines, seed 9101 of `workloads/reference.toml` was abandoned after 101 s with a drift of 0.067, against a limit of 0.06. Its successor would have taken 7 hours.
In one process, 2 of 26 seeds failed, and the drift was 0.043 ± 0.014 (standard deviation). [The limit](../decisions/staleness-ramp.md#the-trial) was chosen when it was −0.07 to 0.01.

## The cause

The trial shares its update with the ordinary schedule. 8e33a201 moved the covariance's basis update [behind the step](../decisions/integrated-update.md#why-a-transformer-still-lost), for a Task with weight decay.
The check of that change asked whether a harmful Task passes the trial, and not how far the reference stays from the limit.

| Seed 9101 | Drift at the verdict | Residual |
| --- | --- | --- |
| 32f2d2b5, which recorded the limits, and the parent of 8e33a201 | −0.009 | 0.0025 |
| 8e33a201 | 0.059 | 0.0018 |
| e5df9183 | 0.071 | 0.0018 |
| e5df9183 with the basis before the step | −0.013 | 0.0026 |

The drift is a small sum of larger terms. At e5df9183, the last segment's mean gradient has a cosine of 0.17 to 0.27 with the previous segment's, −0.18 to −0.31 with the one before, and 0.05 to 0.2 with each of the five earlier ones.
So a change of the update that shifts the oscillation a little moves the sum by as much as the limit.

**Why a seed passed on one host and failed on another.** The rounds amplify rounding errors, and each processor type and order of summation has its own.
Seed 9101 gave 0.071 on an Intel processor, and 0.071 and 0.066 on Zen 4 with two chunk sizes of the client's pass. Seed 9118 gave 0.071 on Intel and 0.056 on Zen 4.
Rounding alone thus moves the drift by up to 0.015, which is the whole spread between seeds.

Timing does not: `gpsl simulate` on one loaded Zen 4 host gave 0.0673 after step 70,104, exactly as the separate machines had.
The host on which that seed passed was probably a Zen 3, where PyTorch uses other vector kernels. Its model was not recorded.

## The fix

A trial with Adam or AdamW updates the basis before the step again (`UpdateSettings.updates_basis_first`). The ordinary schedule keeps the later order, and no limit has changed.

**A mistake.** The first fix also applied to SGD. The reference with SGD then had a residual of 0.0028 to 0.0036 in 11 seeds, against a limit of 0.004, which would have been the next cliff.
In the later order it has 0.0015 to 0.0018, and a drift of 0.012 to 0.019, so SGD keeps that order.

Raising the limit was rejected: the Tasks that lost 0.6 to 1.4 points had a drift from 0.08, which is 2.6 standard deviations above 0.043.
A new statistic would need those 400 Tasks again. The earlier order is the one on which they were measured.

## The check

All runs are single processes on Zen 4, with the reference's real batches. The seeds and Tasks chose nothing.

| Seeds 20001 to 20100, of which **none is abandoned** | Mean ± standard deviation | Largest | Limit |
| --- | --- | --- | --- |
| The drift at the verdict | −0.005 ± 0.012 | 0.025 | 0.06 |
| The residual | 0.0027 ± 0.0002 | 0.0032 | 0.004 |
| The movement | 0.18 ± 0.01 | 0.20 | 0.34 |

The two earlier segments stay further from their limits. The largest drift of any seed, including those used for the fix, was 0.031.

| Points of accuracy against a plain PyTorch loop on the same batches | Seeds | Pooled | Smallest 10% of clients |
| --- | --- | --- | --- |
| The reference | 21001 to 21006 | +0.02 ± 0.02 | +0.12 ± 0.13 |
| With SGD, whose update is unchanged | 21001 to 21003 | −0.05 ± 0.03 | −0.28 ± 0.13 |

Of the suite's random Tasks 5000 to 5119, 116 have a trial, and 112 still fail it. The only one with Adam that passes, 5078, also passed in `benchmarks/accuracy/results.jsonl`, and loses 0.08 points.
The other three use SGD. Of 70 further Tasks, chosen for recipes that tend to pass, three with Adam or AdamW do, and lose 0 to 0.22 points. Each Task had one seed.

## Tests

`test_trial_has_the_update_for_which_its_limits_were_measured` fails for any change of the shared update that reaches the trial.
`experiments/trial_verdict/record_trial.py` repeats the measurements.
