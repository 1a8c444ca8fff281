# `run wait` never returned if the Task no longer loaded

Case: `wait_hangs_without_loadable_task`. Found by an independent test of the operator's tools.

**Cause.** It needed the leader's part of the status, which exists only with a loaded Task.

**Fix.** It returns if the final result has committed. Otherwise it exits with the replica's problem after `--timeout`.

**Cost.** None.

**Test.** `test_wait_needs_the_task_only_for_a_missing_final_evaluation` in tests/cli/test_run_wait.py.
