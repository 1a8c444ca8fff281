# A failing augmentation dropped its client

`random_augmentation_drops_client`, found by an independent test of sampling. Five samples that were NaN under some crops
dropped 347 of 400.

**Cause.** The search for the bad sample used another seed than the failed chunk, and found none.

**Fix.** If every sample is readable alone, the chunk is loaded again from its own seed. Its first non-finite row, or the end
of its shortest failing prefix, is dropped on record. A head stays without that sample, and validation skips one likewise.

**Test.** tests/client/test_sample_defects.py. **Cost.** A few loads of the chunk for each such sample.
