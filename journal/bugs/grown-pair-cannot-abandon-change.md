# A cluster grown from 1 replica to 2 could not abandon a change

**Case:** `grown_pair_cannot_abandon_change`, found by an independent test of [the fix that caused it](wiped-replica-leads-alone.md).

**Cause.** The stricter growth check also refused the current voters of a cluster that 0.3.0 had grown. **Fix.** It applies only to a change that adds to their number.

**Test.** `test_a_former_single_replica_does_not_prevent_abandoning_a_change`. **Cost.** None.
