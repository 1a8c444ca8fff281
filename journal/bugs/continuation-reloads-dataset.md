# A continuation loaded the dataset again

`continuation_reloads_dataset`, found by an independent test of sampling. `gpsl run continue` on a paused run dropped a
client whose file had one more row.

**Cause.** New settings built a new worker, without the epoch's dataset.

**Fix.** The new worker adopts the datasets of the same run's previous one.

**Test.** tests/client/test_sample_identity.py. **Cost.** None.
