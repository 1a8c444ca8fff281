# One transient exception of a dataset hung its client

Case `transient_load_error_hangs_client`, found by an independent test of ordinary Tasks.

**Symptom.** After one "database is locked" in `__getitem__`, the client used a whole core, ignored SIGTERM, and lost
its remaining samples.

**Cause.** The worker raises an error's cause again while it handles that error, so the two refer to each other.
`iterate_causes` followed that cycle without end.

**Fix.** It stops at the first exception that it has visited. The client then reports the problem and retries.

**Test.** `test_causes_that_refer_to_each_other_are_yielded_once` in tests/client/test_sample_errors.py.

**Cost.** None.
