# The default update ruined a model with a high rate

`high_adam_rate`, found by an independent, model-run test of accuracy.

## How it showed, and the cause

With four client-side layers and Adam at 0.02, three seeds reached 15 to 55%, against about 69% in plain PyTorch.

The [integrated update](integrated-update.md) had three corrections that were fitted to the accuracy suite: three times the Task's rate,
a [floor on Adam's denominator](../bugs/unscaled-input-column.md) and a [reduced weight decay](../bugs/adamw-decay-ignored.md). The
[staleness](staleness-ramp.md) followed almost only from the sizes of the model and the run.

## The fix

The three corrections are deleted. The staleness times Adam's peak rate, which is how far a weight can move without feedback, is at most 0.016. That is 8 × 2
at Adam's default rate. A higher rate trains exactly, and so does a client half that is not small and has a seventh of the parameters. SGD counts as Adam at a hundredth of `lr / (1 - momentum)`, which equates
their customary rates and was not fitted. The trainer applies the limit, so it also covers a scheduler's peak and stored runs.

Points against exact training on the same batches, without the corrections, in rehearsals of 3 seeds:

| Task | The former schedule | A staleness of at most 16 | At most 8 |
| --- | --- | --- | --- |
| A small data set for 30 epochs, Adam at 0.001 | −1.02 ± 0.12 | **+0.09 ± 0.16** | +0.16 ± 0.15 |
| Three client layers, Adam at 0.001 | −0.27 ± 0.08 | **−0.40 ± 0.04** | −0.22 ± 0.16 |
| Four, at 0.001 | | **−0.25 ± 0.06** | |
| Four, at 0.002 | | +0.82 ± 0.16 | +0.37 ± 0.14 |
| Four, at 0.003 | −0.40 ± 0.12 | −0.58 ± 0.04 | −0.72 ± 0.06 |
| Four, at 0.02 | −1.83 ± 0.64 | −1.83 ± 0.64 | −3.55 ± 3.27 |
| Two, SGD at 0.01 with a momentum of 0.9 | −0.14 ± 0.12 | **−0.15 ± 0.11** | −0.14 ± 0.07 |
| Three, SGD at 0.01 with a momentum of 0.99 | −0.09 ± 0.32 | −0.03 ± 0.24 | −0.49 ± 0.08 |

Bold is the new default, and the other rows train exactly. So more rounds cure the long runs, but not the deep halves at high rates, which lose at any staleness.
The margin for deep halves is thin. [Performance](../../docs/reference/performance.md#accuracy) has the Tasks that chose no constant. One of them, a regression, still loses 0.71.

## What failed

| Attempt | Result |
| --- | --- |
| Keeping more of the momentum, with a decay of beta to the power of the staleness | −1.95 instead of −0.03 at a momentum of 0.99, and −4.5 at Adam's 0.02 |
| Exact training only above 0.002 | The suite's transformer with two of three layers at the client lost 0.76 ± 0.33 at 0.002 and a staleness of 8 |
| The rate's limit alone | The same transformer lost 1.42 ± 0.13 at 0.001 and a staleness of 12. Explicit windows still lose that for such a half. |
| The Task's own rate in the trial | The reference fails the trial. The verdict's limits were calibrated on about 400 Tasks with the rate gain of 8, so the trial keeps it. |

The case compares with other sample orders, whose standard deviation is 2 points. It now trains exactly, and reaches 67.1, 68.4 and 67.2%. That still
fails its comparison, as would plain PyTorch on the same batches, with 62.8, 69.5 and 66.8%.

## Tests

`test_rate_limits_the_staleness` in `tests/schedule/test_limits.py`, `test_peak_of_the_scheduled_rate_limits_the_staleness` in `tests/replica/trainer/test_client_update.py`,
and `test_flat_direction_moves_by_the_sum_of_the_rates` in `tests/replica/trainer/test_integrated_update.py`.

## The cost

Modelled by `gpsl plan`:

| 117,188 steps under the reference's stalls | Before | Now |
| --- | --- | --- |
| The reference, whose trial passes | 16 rounds | The same, 202 s |
| The reference if its trial fails, or any small model at its rate | 133 rounds, about 15 minutes | 7,300 rounds, 7.0 hours |
| The same with Adam above 0.001 | 133 to 240 rounds | 117,188 rounds, 35.5 hours |
| A large client half | 900 to 2,200 rounds | 117,188 rounds |
| The X-ray example's tensors | 139 × 3, 2.5 hours | 5 × 3, 14 hours |

Shorter windows also give the coordinator more gradient sums, each over fewer samples.
