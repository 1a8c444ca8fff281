# A stop of a finished run committed nothing

Case `stop_of_finished_run_is_not_final`, found by an independent test of the operator's commands.

**Symptom.** `run continue` still worked after `run stop` had exited with 0.

**Cause.** The leader took the request for a repetition.

**Fix.** It commits the stop. Status and the audit still call such a run finished.

**Test.** `test_stop_of_a_finished_run_is_final` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** Snapshot 6.
