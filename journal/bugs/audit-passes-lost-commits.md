# The audit passed a cluster that had lost committed steps

**Case:** `audit_passes_lost_commits`, found by an independent test of the operator's tools. After a restore from a backup with 10 steps,
the audit passed, although the clients had seen 30.

**Cause.** Links beyond the ledger of an unfinished run were always accepted, since a client's records can be newer than the audit's copy of the ledger.

**Fix.** The audit of a live cluster measures each chain file before it reads the ledger. That read is linearizable, so the ledger must have every
link within those sizes; P3 fails otherwise. Later links are accepted as before. Requiring a paused run instead would miss a restored run that is
training or waiting, and would fail a run that is resumed during the audit.

**Test.** `test_live_ledger_must_have_the_commits_that_clients_saw_before_the_audit`. On real processes, 12 audits of the clients' live directories
passed during training and 3 failovers.

**Cost.** One `stat` for each chain file. The audit still covers one run: it does not report records of a run that the ledger lacks entirely.
