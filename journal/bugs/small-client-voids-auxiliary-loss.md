# One batch without a loss removed the pooled loss

Case `small_client_voids_auxiliary_loss`, found by an independent check of the fixes.

**Symptom.** With an auxiliary loss, a client with two unlabelled rows made the pooled loss NaN.

**Cause.** [The mean over batches](validation-stale-auxiliary-loss.md) included undefined ones.

**Fix.** It omits them, as long as the loss of all rows together is finite.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
