# `run wait` followed the run that was last when it began

Case: `wait_ends_before_queue`. Found by an independent test of the operator's tools.

**Symptom.** It failed when that run was deleted, and returned while later runs waited.

**Fix.** Each poll selects the last queued run, or else the current one.

**Cost.** None.

**Test.** `test_wait_follows_the_queue_through_deletions_and_additions` in tests/cli/test_run_wait.py.
