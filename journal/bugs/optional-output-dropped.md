# An output that was None in the first batch was dropped

Case `optional_output_dropped`, found by an independent test of validation.

**Symptom.** The metrics saw 0 rows of a subgroup's head instead of 13.

**Cause.** The first batch alone decided whether an output was None.

**Fix.** The other batches' tensors are concatenated. Such an output is not probed for indices into the batch.

**Test.** `test_output_may_be_none_in_some_batches`. **Cost.** None.
