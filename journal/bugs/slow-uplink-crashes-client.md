# A client on a slow uplink exited with a RecursionError

Case `slow_uplink_crashes_client_with_recursion_error`, found by the independent history check. No release had the bug.

**Symptom.** Once an upload had waited about 10 s for the previous one, the client exited with 1, with or without a row store.

**Cause.** The runner passed each deferred job to `schedule_job` again every 10 ms. The daemon overrides that method, and wrapped the job in one more generator each time.

**Fix.** A retry enqueues the job directly. It keeps the one approval check that it got at first.

**Test.** tests/client/test_deferred_uploads.py. The simulation has its own job queue, and no such retry.

**Cost.** None.
