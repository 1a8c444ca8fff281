# The audit passes after a restore that lost a whole run

Case `audit_passes_lost_run`, found by an independent check of the operator's tools.

**Symptom.** The replica was restored from a backup from before the last run. The audit checked the earlier run, and passed.

**Cause.** It read only the records of the audited run.

**Fix.** The announcement names the run before this one in the ledger, and the client records it as an empty file. The audit of a live
cluster's last run fails if a run that follows it had commits when the audit began. An unknown run id alone is no evidence: it may be another cluster's.

**Test.** `test_live_ledger_must_have_the_next_run_*` in tests/audit/test_commands.py, and `test_records_name_the_previous_run` in tests/client/test_worker.py.

**Cost.** One field in client protocol 4, and one file for each run. Records of 0.3.0 lack it, so they cannot show a lost run.
