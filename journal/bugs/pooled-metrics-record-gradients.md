# The pooled metrics ran with gradients

Case `pooled_validation_has_gradients`, found by reading the evaluator, and by an independent test of Tasks.

**Symptom.** A metric that called `numpy()` on a result of the model's parameters passed the first batch's check, and then failed every evaluation.
A single forward pass on all samples also kept its graph.

**Cause.** Recording the non-finite metrics had moved the pooled call out of the function that disabled gradients.

**Fix.** The function that both paths share disables them.

**Test.** `test_pooled_metrics_are_computed_without_gradients`. **Cost.** None.
