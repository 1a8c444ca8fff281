# A failover replaced a lazily copied reference model

`lazy_reference_failover`, found by an independent, model-run test of training.

- **How it showed:** The penalty was anchored to the weights at the failover.
- **Cause:** The check before the first step compared only losses and weights, within a tolerance that a warm-up met.
- **Fix:** The check also requires equal bits in each tensor that the first step creates and no later step changes. A constant model that a step loads still works.
- **Test:** `tests/training/test_unusual_state.py`.
- **Limit:** the check cannot tell the two apart if the rate is exactly 0 in its first two steps.
