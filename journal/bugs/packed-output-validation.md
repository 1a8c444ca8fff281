# Validation was wrong for packed outputs

Case `packed_output_validation`, found by an independent reading of the evaluator, and shown by an independent test on real processes.

**Symptom.** A model that returned `PackedSequence.data`, or time-major rows under a mask, reported a loss such as 1.37 instead of 1.75.
Time-major rows that were trimmed to the batch's longest sample raised in the loss.

**Cause.** An output whose number of rows varied between samples counted as batch-major, so its rows met other samples' labels.

**Fix.** A probe compares the output for a batch and its reverse in one pass with the concatenation of the two passes. If they differ,
the metrics come from one forward pass on all samples. Masked batch-major rows, and a random selection of rows, are concatenated as before.
A single pass for an unknown order had no limit, and now fails with the cause above `max_in_flight_bytes` of activations.

If the first batch shows a fixed length and a later one another, the earlier activations are gone, and the evaluation fails with the cause.
See [trimmed outputs](trimmed-output-validation.md) for how often.

**Rejected.** Keeping the activations of every time-major output would avoid that failure, but may exhaust the memory of a Task that works.
Permutations cannot show this order, because packing sorts the samples.

**The same elsewhere.** The Task's check repeats a batch for a metric that raises, and assumed that the outputs grow linearly: a pairwise output
took 16 MiB under a limit of 64 KiB. It now counts pairs, and the activations of a single pass.

**Test.** In tests/replica/trainer/test_output_shapes.py, from `test_metrics_are_right_if_the_row_count_varies_between_samples` to
`test_metric_check_limits_the_bytes_of_a_pairwise_output`.

**Cost.** Three more passes in an evaluation of such an output, one of them on two batches, and one more for an output without rows.
A packed output needs memory for all samples, also if the loss and the metrics would not depend on its order.
