# One replica's full disk paused a delivered run

Case: `full_disk_at_package_extraction_pauses_run`. Found by an independent test of Task delivery.

**Cause.** A failed extraction counted as an error in the Task's code, which is never retried.

**Fix.** It is the replica's own problem: the replica hands over, deletes the partial files, and retries every 2 s. It writes nothing unless the archive fits.

**Cost.** Each retry reads and hashes the archive. Not measured.

**Test.** `test_failed_extraction_pauses_no_run_and_is_repeated` in tests/replica/coordinator/test_task_preparation.py.
