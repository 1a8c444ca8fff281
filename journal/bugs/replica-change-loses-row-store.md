# A replica change lost the row store

Case `replica_change_loses_row_store`, found by an independent test of the row store.

**Symptom.** After a change that replaced the leader and the backup, no step committed until every clinic was online again.

**Cause.** A change awaited only the log, and a removed replica is no source of rows.

**Fix.** The phase `leaving` ends only once the new leader and its backup have the leaving replicas' rows. Every replica of a run with a disk
store tells its consensus process to hold that phase, so a newly elected leader holds it from its first tick.

Holding an earlier phase was rejected: the old leader keeps receiving uploads, so its copy need never be complete. A leaving replica's rows only shrink.

**Tests.** `test_replica_change_moves_the_rows_before_it_ends` and `test_replica_change_ends_if_no_remaining_replica_has_room`.

**Cost.** `gpsl replicas wait` also waits for the copy, and up to 10 s for a silent leaving replica. Training continues meanwhile.
After 90 s without progress the change ends with a warning, and the missing rows are uploaded again.
