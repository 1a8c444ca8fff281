# The refusal of a client-side SparseAdam did not name its cause

Case `sparse_adam_refusal_misleads`, found by an independent test of Tasks.

**Symptom.** With `Embedding(sparse=True)`, the run paused at step 0 with "SparseAdam does not support dense gradients".

**Cause.** The masked sum is dense. It cannot tell an unused row from one with a gradient of 0, which SparseAdam treats
differently, so the refusal is right.

**Fix.** The message gives that cause and the remedy.

**Test.** tests/training/test_silent_differences.py. **Cost.** None.
