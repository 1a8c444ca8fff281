# A continued run kept a cooldown that a hook had assigned

Cases `continuation_keeps_cooldown` and `continuation_keeps_temporary_reduction`, found by an independent check of
[the repeated rate changes](longer-horizon-resets-lowered-rate.md), which had caused both.

**Symptom.** A hook assigned a cooldown to 0 in the last fifth of `total_steps`. The continued run then trained at a
rate of 0 until its own cooldown. A division by 10 that the Task had later reversed left the rate 10 times too low.

**Cause.** Every reduction was repeated as a factor, and every increase only as a lower bound.

**Fix.** Changes by different factors in consecutive updates count as the Task's own schedule, and are not repeated. An
increase first reverses the earlier reductions.

A first version also discarded an exponential decay whose last factor a minimum had changed
(`continuation_discards_bounded_decay`, found by the next check), and took a slow cooldown's factors as equal.

The values alone cannot show whether a single reduction, or one by a constant factor, follows from `total_steps`. Those
stay, as they do in a checkpoint of plain PyTorch.

**Test.** The `cooldown`, `bounded decay` and `reversed` changes in tests/replica/trainer/test_longer_horizon.py.

**Cost.** None.
