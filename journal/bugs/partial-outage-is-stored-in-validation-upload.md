# A validation upload during an outage of some files counted as complete

**Case:** `partial_outage_is_stored_in_validation_upload`, found by an independent test of the fixes of waits. The final evaluation lacked 70 of a clinic's 100 samples, although the clinic had stayed online after the outage.

**Cause.** Only an error failed an upload, and unreadable samples are none.

**Fix.** An upload with a burst that the last evaluation did not have is stored, but reported and repeated with the delays of a failed one, for about 5 minutes. The recheck covers the later time.
A repetition that lacks more samples does not replace it, unless the store has lost it: at first, its count then aborted every replacement.

**Test.** `test_validation_upload_with_a_burst_is_reported_and_repeated`.
**Cost**, not measured: deleted files cost about five more uploads in each epoch, until an evaluation has listed them. A repetition needs room for a second copy, and a new leader does not continue the repetitions.
