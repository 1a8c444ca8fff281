# A single replica started without a part of its log

**Case:** `single_replica_ignores_damage`, found by an independent test of the storage. It committed further steps on a ledger that lacked a segment.

**Cause.** A start verified only the checkpoint's segment, and left the others to a repair from peers.

**Fix.** The only voter verifies its whole log. **Cost.** Its start reads the ledger, about 2 bytes for each trained sample.

**Test.** `test_a_single_replica_refuses_to_start_with_a_damaged_old_segment`.
