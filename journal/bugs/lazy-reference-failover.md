# A failover replaced a lazily copied reference model

`lazy_reference_failover`, found by an independent, model-run test of training.

- **How it showed:** The penalty was anchored to the weights at the failover.
- **Cause:** The check before the first step compared only losses and weights, within a tolerance that a warm-up met.
- **Fix:** The check also requires equal bits in each tensor that the first step creates and no later step changes. A constant model that a step loads still works.
- **Test:** `tests/model/test_unusual_state.py`.
- **At a rate of 0** (case `copy_at_zero_rate`, found by a review of the manual), the copy still had equal bits. The check now scales each trained parameter that its first step has left unchanged.
  Test: `test_model_that_the_first_step_copies_at_a_rate_of_zero_is_refused`. Cost: one comparison of the weights before a run's first step.
