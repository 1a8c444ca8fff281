# The demo took the windows of a failed run

Case `demo_inherits_failed_run_windows`, found by an independent check of the exact default.

**Symptom.** In the directory of a demo of 0.3.0 that had failed before step 1, the new demo used 16 × 8, and could not
resume.

**Cause.** The stored windows were kept even if the run was to be replaced.

**Fix.** They are kept only for a run that resumes.

**Test.** `test_demo_takes_no_windows_from_the_failed_run_that_it_replaces` in
tests/compatibility/test_stored_schedules.py.

**Cost.** None.

**Later.** 6ab6c519 changed this code, and removed `test_demo_takes_no_windows_from_the_failed_run_that_it_replaces`.
