# Training kept a replica change from ending

Case `training_extends_replica_change`, found by an independent test of the [wait for the copy](replica-change-loses-row-store.md).

**Symptom.** If no remaining follower had room for the copy, the change lasted until training had used up the store, instead of 90 s.

**Cause.** Any decrease of the missing bytes restarted the timeout, and each commit decreases them.

**Fix.** The timeout restarts only when the leader or the backup has more of the leaving replicas' rows than ever before in this change.

**Test.** `test_replica_change_ends_if_only_training_lowers_the_missing_bytes`.

**Cost.** A copy that is slower than training counts as stalled.
