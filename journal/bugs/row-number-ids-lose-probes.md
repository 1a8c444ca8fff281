# Row numbers as ids disabled the content check

Case `row_number_ids_lose_probes`, found by an independent check of [an earlier fix](corrected-unit-is-refused.md).

**Symptom.** A client with a sparse column in the wrong unit exported its table again in another order. Of 320 samples, 88 were used twice, and the audit passed.

**Cause.** That fix relied on any ids to identify reordered rows.

**Fix.** It is undone. A first attempt exempted ids that equal the row numbers, but `row-7` cannot be told from a stable id (`prefixed_row_ids_lose_probes`).

**Test.** `test_reordered_rows_with_row_numbers_as_ids_are_refused`.

**Cost.** A client with ids can be refused after such a correction, as in 0.3.0.
