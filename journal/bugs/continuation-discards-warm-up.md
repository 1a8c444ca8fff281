# A continuation discarded a hook's warm-up

Case `continuation_discards_warm_up`, a lead from an independent check of recent fixes.

**Symptom.** A hook raised the rate from the constructor's low one. The continued run decayed from that low rate, as in 0.3.0.

**Cause.** The warm-up's varying factors [counted as a cooldown](continuation-keeps-cooldown.md).

**Fix.** Consecutive changes that end rising are repeated as one increase. A reduction directly after them is a change of its own.

**Test.** The `warm-up` change in tests/replica/trainer/test_longer_horizon.py.

**Cost.** A finished warm-up whose length follows from `total_steps` is repeated with its old length.
