# A metric that needs more rows than a batch was refused

Case `top_k_metric_refused`, found by an independent test of Tasks, on real processes.

**Symptom.** With precision at 50 and B = 32, the run paused at step 0.

**Cause.** The check calls the metrics on one batch, and tolerated no `RuntimeError`. PyTorch raises one in `topk` for too few rows,
and in `min` or `quantile` for an absent class.

**Fix.** The check tolerates that error if it disappears on copies of the batch, or if the failed operation had an empty operand.

**Rejected.** Tolerating every `RuntimeError`, which [accepts a metric that always raises](soft-labels-void-validation.md).

**Test.** `test_metric_may_be_undefined_on_the_first_batch` in tests/replica/trainer/test_validation_check.py.

**Cost.** Only after such an error: calls on up to 4,096 rows or 256 MiB. A metric that needs more is still refused.
