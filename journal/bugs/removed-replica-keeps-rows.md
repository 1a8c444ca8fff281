# A removed replica kept the stored rows

Case `removed_replica_keeps_stored_rows`, found by an independent test of the row store.

**Symptom.** A replaced backup that kept running held a revoked clinic's rows after the run's end.

**Cause.** It deleted only for committed entries, and gets none after its removal.

**Fix.** A leaving replica deletes its rows [like any former backup](third-copy-of-rows.md). It may miss that, and it rarely learns that its removal has
committed. So a replica with rows and without a leader asks the others' gateways each second whether it was removed, and then deletes them.

A timeout without a leader was rejected: the survivor of an outage may have the only copy.

**Tests.** `test_replica_that_has_missed_its_removal_deletes_its_rows` and `test_member_without_a_leader_keeps_its_rows`.

**Cost.** Two more messages in the peer protocol. A replica that reaches none of the replicas it knows keeps its rows until it is stopped.
