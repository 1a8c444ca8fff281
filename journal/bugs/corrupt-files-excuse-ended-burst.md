# Unrelated corrupt files excused an outage of an ended burst

Case: `corrupt_files_excuse_outage_of_ended_burst`. Found by an independent test of [the retry rule](accepted-burst-holds-run-again.md).

**Symptom.** The operator accepts a burst, and its samples return. Epochs later, an outage of 15 s dropped them for that epoch without a retry.

**Cause.** `_count_previous_drops` counts all of the client's dropped samples. Other corrupt files that numbered half of the burst made it seem to last.

**Fix.** The leader counts the samples that it drops for reports without a burst. They are no evidence for a range of adjacent samples.

With frozen client layers, the case still dropped samples after 10 s: one retry gives several reports there, and the second counted as the next retry. A recurring burst now needs 20 s of reports.

**Cost.** At worst a retry of about 20 s where there was none, or one of 10 s.

**Open.** The drops of another burst of that client still count. The ledger has positions in the epoch's order, a burst has dataset indices, and a report names only some of its ranges.

**Tests.** `test_isolated_corrupt_samples_excuse_no_range`, `test_short_retry_takes_20_s_with_several_reports_for_each_request`, and for the open part `test_ended_burst_is_retried_beside_other_corrupt_samples` (xfail).
