# A head on rarely selected rows lost or failed its validation

Case `masked_head_validation`, found by an independent check of packed-output-validation.md.

**Symptom.** The server half returned `head(x[mask])`. If the first batch selected no row, only 40 of 4,541 samples were validated. If it
selected one, the evaluation failed above `max_in_flight_bytes`, which that fix had caused.

**Cause.** An empty output was taken for a parameter. With one row, rounding alone decided that the order was not batch-major.

**Fix.** An empty output may have rows, and fewer than two rows, or equal ones, leave the order undecided.

**Test.** `test_mask_may_select_at_most_one_row_of_the_first_batch`. **Cost.** The activations are kept until a batch decides the order.

**Open.** Constant masked rows never decide it, so their memory has no limit: 1,158 MiB instead of 579 for 150,000 samples. Random masked rows, and integer
outputs of a generator with a fixed seed, need one pass and fail above the limit. 0.3.0 concatenated all three. Exempting them would make the metrics
of a random packed output silently wrong. Test: `test_random_or_constant_masked_rows_need_no_stored_activations`.

**Later.** 9465afaf changed this code, and removed `test_random_or_constant_masked_rows_need_no_stored_activations`.
