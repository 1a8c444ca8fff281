# The drop guard forgot a returned client's missed samples

Case `guard_forgets_missed_samples`, from a lead of the history check.

**Symptom.** A client returned too late for 2.8% of the epoch. Another's unreadable samples then took the loss above 5%, without an operator.

**Cause.** The guard counted only the clients that were absent at the time, although a late return leaves its missed samples dropped.

**Fix.** The epoch counts them if the guard counted the absence, until an `AcceptLoss` entry.

**Failed attempt.** Adding them to an absent client's full holdings held two consecutive outages that lost only 4.35%. The guard now takes the larger of
its former count and the true loss.

**Test.** tests/replica/coordinator/test_drop_guard.py. **Cost.** A field in the snapshot.
