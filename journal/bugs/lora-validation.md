# Validation omitted merged adapters

`lora_validation`, found by an independent test of validation. An accuracy of 0.64 was reported for an export with 0.93.

**Cause.** The weights were loaded after `eval()` had merged the adapter.

**Fix.** They are loaded before. If `eval()` changes a parameter's version, the client stops retaining graphs.

**Test.** tests/client/test_sample_defects.py. **Cost.** A validation pass may change weights, which the next pass loads
again.
