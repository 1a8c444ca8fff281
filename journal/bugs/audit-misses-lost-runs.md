# The audit passed after a restore had lost a whole run

Case `audit_passes_lost_run_after_evaluation`, found by an independent test of the audit.

**Symptom.** A restore lost a run of 40 steps that followed an evaluation, and `gpsl audit` exited with 0. It also passed once any other run had started.

**Cause.** It looked only for the direct successor of the audited run, and only if that run was the ledger's last.

**Fix.** It compares every run directory in the records with all runs of the ledger (`audit/checks/lost_runs.py`), whichever run it audits.
A run with steps whose markers lead to the ledger is a violation. One without such markers or without a chain is unverified.

Rejected: failing for every unknown run. A records directory may have served another cluster.

**Test.** tests/audit/test_commands.py.

**Cost.** The audit of an earlier run reads the ledger to its end. A lost run fails every later audit, until its directory is left out of the copy.
Another cluster's runs in the records give `unverified`, where they used to pass.
