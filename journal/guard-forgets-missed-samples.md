# The drop guard forgot a returned client's missed samples

Case `guard_forgets_missed_samples`, from a lead of the history check.

**Symptom.** Two clients with 4.5% each timed out one after the other, and the epoch could lose more than 5% without an operator.

**Cause.** The guard counted only the clients that were absent at the time, although a late return leaves its missed samples dropped.

**Fix.** The epoch counts them if the guard counted the absence, until an `AcceptLoss` entry.

**Test.** tests/coordinator/test_drop_guard.py. **Cost.** Several long outages in one epoch can now need `gpsl run accept-loss`.
