# Groups biased an ordinary validation loss

Case `grouped_loss_biases_rmse`, found by an independent check of [the bound on a loss's rows](pairwise-loss-validation-memory.md).

**Symptom.** An RMSE over 20,000 rows was reported as 106.8 instead of 117.5.

**Cause.** Above 4,096 rows, every loss was a mean over groups.

**Fix.** Groups apply only if the loss's largest tensor grows faster than the rows, measured on the first 1,024 and 4,096
rows of the fixed shuffle. Unlike the first detection, this reads no shape and does not depend on the order of replies.

**Test.** The `sum` and `temperature` recipes in tests/replica/trainer/test_output_shapes.py.

**Cost.** Two more calls of the loss for each result above 4,096 rows. A pairwise tensor that is still smaller than the
outputs at that size is not noticed.
