# A continuation discards the decay of a tensor rate

Case `continuation_discards_tensor_rate_decay`, found by an independent check of recent fixes, on real processes.

**Symptom.** With `lr *= 0.97` in a hook, the continued rate is 0.0091 instead of 0.00108.

**Cause.** Rounding makes the factors differ by more than the tolerance of 1e-13, which [slow cooldowns need](continuation-keeps-cooldown.md).

**Fix.** None has been tried.

**Test.** `test_exponential_decay_of_a_tensor_rate_is_repeated` in tests/training/test_longer_horizon.py, as an expected failure.

**Cost.** None.
