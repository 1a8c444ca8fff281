# Validation was wrong for a sorted batch

Case `sorted_output_validation`, found by an independent test of Tasks, on real processes.

**Symptom.** A server half that returned its logits and sort indices reported an accuracy of 0.39 instead of 1.00.

**Cause.** All shapes were regular, so the outputs were concatenated, and every index referred to the first batch's labels.

**Fix.** A probe compares the concatenated outputs for the first batch and its reverse with the output for both. If an integer output has
other values and a greater maximum, or if rows differ only in their order, the metrics come from [one pass](packed-output-validation.md),
and the loss is not grouped. An output that changes with the seed counts only if it is a permutation of the batch's indices.

**Rejected.** One pass after any difference. Rounding, random layers and a capacity for each expert also differ, and a large validation of
such a model would exceed the memory limit.

**Open.** Sorted rows without indices are missed if they are random, if the output is a single matrix, which is not probed, or if the first
batch's keys are equal. The last case has the expected failure `test_sorted_output_without_indices_may_begin_with_equal_keys`.

**Test.** In tests/replica/trainer/test_output_shapes.py, from `test_metrics_are_right_if_the_model_sorts_its_batch` to
`test_random_or_batch_dependent_output_needs_no_single_pass`.

**Cost.** Passes over four more batches in each evaluation, except for a single matrix with fewer than B - 1 columns.
A model that returns indices fails above `max_in_flight_bytes` of activations, even if the Task does not read them.

**Later.** 9465afaf changed this code, and removed `test_random_or_batch_dependent_output_needs_no_single_pass`. `test_sorted_output_without_indices_may_begin_with_equal_keys` passes now.
