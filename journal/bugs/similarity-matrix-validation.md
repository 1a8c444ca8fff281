# Validation was wrong for in-batch similarity logits

Case `similarity_matrix_validation`, found by an independent test of Tasks, on real processes.

**Symptom.** A model that returns (B, B) logits, as CLIP does, had a wrong loss and accuracy. With a partial batch, every evaluation failed.

**Cause.** The batches' outputs were concatenated into an (N, B) matrix.

**Fix.** If no concatenation gives the shape that the model returns for more samples, the metrics come from one forward pass on all samples.
A shape that depends on the values, as after a mask, is concatenated as before.

**Test.** The `test_pairwise_output_*` tests in tests/replica/trainer/test_output_shapes.py.

**Cost.** Such an evaluation keeps the activations and needs quadratic memory, so it fails with the cause above 16,384 samples.
Any output with an inner dimension of at least B - 1 costs one more pass of 2 or 3 samples in each evaluation.
