# A scalar beside the logits was refused

Case `scalar_output_refused`, found by an independent test of Tasks.

**Symptom.** With validation, `return logits, auxiliary_loss` or a 0-dimensional `logit_scale` was refused.

**Cause.** The evaluator required a first dimension of every output.

**Fix.** A scalar is a value of its batch. The loss is the weighted mean of the batches' losses, and the metrics get the
scalar's weighted mean. The test that expected the refusal now returns a Python number.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** None.
