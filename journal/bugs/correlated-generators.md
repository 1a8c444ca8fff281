# NumPy and PyTorch drew the same integers

`correlated_generators`, found by an independent test of training. Half of an augmentation's combinations never occurred.

**Cause.** Both Mersenne Twisters had one seed.

**Fix.** NumPy gets a seed of its own. Changing it everywhere would break stored runs, so the shared seed remains for content
probes, which are in the ledger, and for the Task's
constructor, [model builders](model-builders-share-seed.md) and dataset methods in runs without `has_independent_seeds`, which keep their validation split.

**Test.** tests/client/test_sample_defects.py. **Cost.** Runs that draw from NumPy's global generator differ from those of
0.3.0.
