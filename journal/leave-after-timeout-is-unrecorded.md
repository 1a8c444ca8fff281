# `--leave` after a timeout committed nothing

Case `leave_after_timeout_is_unrecorded`, found by an independent test of the sampling, by reading.

**Symptom.** The command succeeded, but the drop guard still counted the client as absent in every later epoch.

**Cause.** The leader confirmed any client that had a departure.

**Fix.** An announcement after a departure that the guard counts is a second entry. It keeps that departure's count and
its right to return.

**Test.** `test_announcement_after_a_timeout_is_on_record`.

**Cost.** None.
