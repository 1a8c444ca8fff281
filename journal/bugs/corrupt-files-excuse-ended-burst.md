# Unrelated corrupt files excuse an outage of an ended burst (open)

Case: `corrupt_files_excuse_outage_of_ended_burst`, in tests/known_issues/cases. Found by an independent test of [the retry rule](accepted-burst-holds-run-again.md).

**Symptom.** The operator accepts a burst, and its samples return. Epochs later, an outage of 15 s drops them for that epoch without a retry.

**Cause.** `_count_previous_drops` counts all of the client's dropped samples. Other corrupt files that number half of the burst make it seem to last.

**Why it is open.** The ledger has the dropped positions in the epoch's order, and a burst has dataset indices. No fix was attempted.

**Test.** `test_ended_burst_is_retried_beside_other_corrupt_samples` (xfail).
