# A queued error dropped a sample that had been used

Case `queued_error_drops_used_sample`, found by an independent test of the sampling, by reading.

**Symptom.** A sample was unreadable once, and a repeated request read it while its drop waited for another change. Its
window committed, and the drop then counted it as lost too.

**Cause.** The drop checked the window's rows, but not whether the window had committed.

**Fix.** It skips committed windows.

**Test.** `test_queued_error_drops_no_sample_that_a_repeated_request_has_used`. It has not been shown on real processes.

**Cost.** None.
