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
Seed 9101 gave 0.071 on an Intel processor, 0.067 on a cluster, and 0.071 and 0.066 on one AMD processor with two chunk sizes of the client's pass. Seed 9118 gave 0.071 on Intel and 0.056 on AMD.
Rounding alone thus moves the drift by up to 0.015, which is the whole spread between seeds. The same build on the same processor type repeats its verdict.

## The fix

A trial updates the basis before the step again (`UpdateSettings.updates_basis_first`), and the ordinary schedule keeps the later order. No limit has changed.

Raising the limit was rejected: the Tasks that lost 0.6 to 1.4 points had a drift from 0.08, which is 2.6 standard deviations above 0.043.
A new statistic would need those 400 Tasks again. The earlier order is the one on which they were measured.

## Tests

`test_trial_has_the_update_for_which_its_limits_were_measured` fails for any change of the shared update that reaches the trial.
`experiments/trial_verdict/record_trial.py` repeats the measurements.
