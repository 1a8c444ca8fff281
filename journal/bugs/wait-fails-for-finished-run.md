# `run wait` failed for a finished run

Case `wait_fails_for_finished_run`, found by an independent test of the operator's commands.

**Symptom.** It exited with 1 if the next run started between two polls.

**Cause.** Any other run id was an error.

**Fix.** The command reads how its run ended from the list of runs.

**Test.** tests/cli/test_run_wait.py.

**Cost.** Snapshot 6.
