# Row numbers as ids disabled the content check

Case `row_number_ids_lose_probes`, found by an independent check of [an earlier fix](corrected-unit-is-refused.md).

**Symptom.** A client with a sparse column in the wrong unit exported its table again in another order. Of 320 samples, 88 were used twice, and the audit passed.

**Cause.** That fix relied on any ids to identify reordered rows.

**Fix.** Ids that equal the row numbers, from 0 or 1, count as none there.

**Test.** `test_reordered_rows_with_row_numbers_as_ids_are_refused`.

**Cost.** Such a client can be refused after a correction, like one without ids, and as in 0.3.0. The earlier fix's test had such ids, and now has other ones.
