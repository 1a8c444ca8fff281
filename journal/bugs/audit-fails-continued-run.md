# The audit fails if a finished run is continued meanwhile

Case `audit_fails_continued_run`, found by an independent check of the operator's tools.

**Symptom.** P3 violations for a healthy cluster: "commits after the last one of the finished run" and "before its commit".

**Cause.** The audit treated a finished run as final, but reads the records after the ledger.

**Fix.** A live cluster's run is final only if it was stopped or abandoned. Otherwise the ledger must have the commits that the records had
when the audit began, as for an unfinished run.

**Test.** `test_finished_run_may_be_continued_during_the_audit` in tests/audit/test_commands.py.

**Cost.** In a live audit, a request that arrived after the ledger's last commit, for a later window, is not compared with the planned version.
Its weights are still compared with the committed ones.
