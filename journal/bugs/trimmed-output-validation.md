# Validation omitted clients for a trimmed output

Case `trimmed_output_validation`, found by an independent test of validation, on real processes.

**Symptom.** With the default of `pad_packed_sequence`, the result covered 107 of 140 samples, or failed in `torch.cat`.

**Cause.** Outputs of shape (B, T, C) were concatenated, although T was that of each batch's longest sequence.

**Fix.** If an output is more than a vector for each sample, each sample of the first batch is probed. A shape that depends on the sample
selects [one pass on all samples](packed-output-validation.md). A shape that first changes later fails the evaluation with the cause, and omits no client.

**Open.** The first batch may have equal lengths, and a single (B, T) output is not probed, because every classifier would pay for that.
Keeping all activations would solve both, but may exhaust the leader's memory.
Of 350 random cases of 7 layouts, with batches of only 1 to 6 samples, 315 were right, 23 failed with the cause, and 12 with [flattened batch-major rows](flattened-trimmed-output-validation.md) raised in the loss.

**Test.** The `trimmed` and `prefix` cases in tests/replica/trainer/test_output_shapes.py, and the expected failure `test_output_length_may_first_vary_in_a_later_batch`.

**Cost.** For such an output, B passes of 2 samples and one of B in each evaluation.

**Later.** `test_output_length_may_first_vary_in_a_later_batch` passes now.
