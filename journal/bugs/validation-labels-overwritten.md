# The loss overwrote the labels of the metrics

Case `validation_labels_overwritten`, found by an independent test of validation.

**Symptom.** The AUROC was 0.9 instead of 0.99.

**Cause.** `compute_loss` clamped unknown labels in place, and `compute_metrics` got the same tensor.

**Fix.** Each gets its own copy.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
