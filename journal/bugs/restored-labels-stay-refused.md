# Restored data stayed refused

`restored_labels_stay_refused`, found by an independent check of the clients' fixes. The training file briefly listed the validation
images. No epoch loaded it, but the client refused the original files for the rest of the run.

**Cause.** An evaluation stored the keys of the training data that it had loaded only for comparison.

**Fix.** Only an epoch's load adds training keys and the training signature to a stored split. A refused evaluation leaves it unchanged.

**Test.** tests/client/test_sample_identity.py. **Cost.** None.
