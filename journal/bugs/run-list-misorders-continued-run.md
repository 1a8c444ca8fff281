# `run list` showed a continued run after its evaluation

Case: `run_list_misorders_continued_run`. Found by an independent test of the operator's tools.

**Cause.** It listed the current run last.

**Fix.** It sorts by the runs' first ledger entries.

**Cost.** None.

**Test.** In tests/replica/coordinator/test_suspended_run_leave.py.
