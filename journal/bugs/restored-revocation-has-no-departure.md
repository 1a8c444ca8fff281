# A restored revocation left no departure

Case: `restored_revocation_omits_client_without_departure`. Found by an independent test of the operator's tools.

**Symptom.** The run omitted the client, and its audit failed P4.

**Cause.** After `RestoreRevocations`, only clients that had reported to the run departed. The audit ignored that entry within a run.

**Fix.** Each client that the entry revokes departs. The audit treats the entry like `RevokeClient`, which covers a failover between the two entries.

**Cost.** None.

**Tests.** `test_lost_revocation_departs_a_client_that_has_not_reported`, `test_client_that_a_restored_revocation_excludes_may_be_omitted`.
