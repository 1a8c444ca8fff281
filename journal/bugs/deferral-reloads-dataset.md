# A return loaded the dataset again

`deferral_reloads_dataset`, found by an independent test of sampling. One appended row cost a deferred client the rest of its
epoch.

**Cause.** Each return offer replaced the epoch's intact dataset.

**Fix.** The loaded dataset is probed, and loaded again only if it fails.

**Test.** tests/client/test_sample_identity.py. **Cost.** None.
