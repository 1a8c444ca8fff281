# An auxiliary loss for each sample failed the validation

Case `per_sample_auxiliary_loss_fails_validation`, found by an independent check of the fixes.

**Symptom.** The evaluation had no loss.

**Cause.** `compute_loss` ran on all rows, but the stored terms covered one batch.

**Fix.** With an auxiliary loss, it runs on all rows only if a batch has no loss.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
