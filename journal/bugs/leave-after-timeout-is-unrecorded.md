# `--leave` after a timeout committed nothing

Case `leave_after_timeout_is_unrecorded`, found by an independent test of the sampling, by reading.

**Symptom.** The command succeeded, but the drop guard still counted the client as absent in every later epoch.

**Cause.** The leader confirmed any client that had a departure.

**Fix.** An announcement after a departure that the guard counts is a second entry. It keeps that departure's count and
its right to return.

**Test.** `test_announcement_after_a_timeout_is_on_record`.

**Cost.** None.

**A finished run** had the same fault (`leave_confirms_without_commit`, found by an independent check of the fixes): its continuation held for the client.
A departure there would change the finished run's counts, so `RecordLeave` only notes it, a new session cancels it, and the continuation departs the client.
Test: `test_announcement_to_a_finished_run_applies_to_its_continuation`.
