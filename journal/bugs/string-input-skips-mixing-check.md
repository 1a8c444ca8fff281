# A string input disabled the mixing check

`string_input_skips_mixing_check`, found by an independent test of training. A model that mixes samples was accepted if its
input had a string field.

**Cause.** Only tensors counted as a shared first sample.

**Fix.** Batches of strings count too.

**Test.** tests/client/test_sample_errors.py. **Cost.** None.
