# A lost replica bundle could not be replaced without a leader

Case `reissue_replica_needs_leader`, found by an independent test of the operator's tools.

**Symptom.** One of three hosts was lost, and another replica restarted, so the cluster waited for the lost one. `gpsl reissue --replica` failed with "no leader answered".

**Cause.** It read the ledger for the initial clients, which the operator's bundle lists too.

**Fix.** Without a leader it uses that list, and the latest set of replicas in any answer. If no replica answers it still fails,
because an obsolete set of one replica would start a cluster of its own. The guide names `--description` for that case.

**Test.** `test_replica_bundle_is_reissued_without_a_leader_if_a_replica_answers`. **Cost.** None.
