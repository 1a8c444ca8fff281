# A replica kept the Task error of an earlier run

Case `earlier_task_error_persists`, found by an independent test of the coordinator.

**Symptom.** Followers that had replayed the ledger never became ready to lead.

**Cause.** The trainer's failure named no run, so a late one counted for the current run.

**Fix.** It names its run, and a loaded Task clears the error.

**Test.** `test_task_error_of_an_earlier_run_is_ignored` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
