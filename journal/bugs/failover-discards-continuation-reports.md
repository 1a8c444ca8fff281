# A failover discarded a continuation's reports

**Case:** `failover_discards_continuation_reports`, found by an independent test of offline clients. With a failover between any two shifts, the added epoch never opened. A pause did the same.

**Cause.** The recount of the provisional epoch kept its answers in the leader's memory.

**Fix.** With a store, each answer is a `RecordRecount` entry. It stands in for a client without a session, and a connected one is asked again. A departure, another continuation
and a change of the Task delete it. `RecordInventory` does not fit, because it describes a later epoch and permits uploads for it.

**Failed attempt.** The first test killed its clients silently. Their sessions lasted into the next shifts, so no recorded answer stood in until they had closed.

**Test.** `test_continuation_keeps_the_reports_of_earlier_shifts`. **Cost**, not measured: one ledger entry for each client and continuation.
