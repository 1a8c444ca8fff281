# A backup of a discarded history split the ledger

**Case:** `rollback_reuses_term`, found by an independent test of upgrades. After a restore of all replicas, one restored from a later backup followed
without a problem, and a finished run was gone when it led. The restore had repeated a term. See [override-reuses-term](override-reuses-term.md) for the fix.

**Test.** `test_a_discarded_history_of_the_same_term_stays_out_and_blocks_no_restart`.
