# Flattened trimmed rows met other samples' labels

Found by the developer's random cases for [trimmed outputs](trimmed-output-validation.md), in one process.

**Symptom.** If the first batch's sequences had equal lengths, the loss raised, or was silently wrong.

**Cause.** A later batch with another number of batch-major rows counted as masked, and was concatenated.

**Fix.** The evaluator keeps the first sample. If a later batch has another number of rows for each sample, it runs both together.
Trimming gives all of them the greater length, and a mask does not. The metrics then come from one pass if the earlier activations are still
stored, as after a single first sample. Otherwise the evaluation fails with the cause, which remains a known issue.

**Test.** `test_flattened_trimmed_output_whose_length_first_varies_in_a_later_batch_is_refused` and
`test_flattened_output_may_begin_with_a_single_sample` in tests/replica/trainer/test_output_shapes.py.

**Cost.** One more pass for each such batch. The evaluation also fails if the loss and the metrics would not need aligned labels.

**Later.** 9465afaf changed this code, and removed `test_flattened_trimmed_output_whose_length_first_varies_in_a_later_batch_is_refused`.
