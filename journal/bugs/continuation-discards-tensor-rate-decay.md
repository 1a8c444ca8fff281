# A continuation discards the decay of a tensor rate

Case `continuation_discards_tensor_rate_decay`, found by an independent check of recent fixes, on real processes.

**Symptom.** With `lr *= 0.97` in a hook, the continued rate is 0.0091 instead of 0.00108.

**Cause.** Rounding makes the factors differ by more than the tolerance of 1e-13, which [slow cooldowns need](continuation-keeps-cooldown.md).

**Fix.** Each update bounds the factor by the precision of its resulting rate: its dtype, and its last decimal digit.
Consecutive changes are a decay if one factor other than 1 fits them all. Rates that also fit one difference, such as 0.1,
0.09 and 0.08, remain a cooldown. Since `round(0.89 * lr, 2)` gives these too, no rule on the values is exact.

With the [warm-up's fix](continuation-discards-warm-up.md), 478 of 6,314 combinations of a hook, a scheduler, a dtype and
a horizon differ from a plain loop by over 2%. Before, 1,307 did, and 1,374 without any repetition, as in 0.3.0. Twelve got worse:
a decay that stalls because it is rounded to 4 decimals is repeated as if unrounded. The others include
[isolated reductions](continuation-keeps-horizon-reduction.md), and a decay beside `eta_min` or `SequentialLR`, for which one merged factor is inexact.

**Test.** `test_exponential_decay_of_a_tensor_rate_is_repeated` and the `tensor decay` and `rounded decay` changes in tests/replica/trainer/test_longer_horizon.py.

**Cost.** Seven more values for each recorded change. A slow rounded decay is discarded while it still fits a line.

**Later.** d6c0acda changed this code, and removed `test_exponential_decay_of_a_tensor_rate_is_repeated`.
