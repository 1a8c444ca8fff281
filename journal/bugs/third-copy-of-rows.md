# A former leader or backup kept a third copy of the rows

Case `failover_leaves_third_copy_of_rows`, found by an independent test of the row store.

**Symptom.** After a failover without a restart, all three replicas held the whole store.

**Cause.** A follower deleted rows only for committed entries.

**Fix.** The leader compares each follower's inventory with its own and the backup's. Once both have all of a follower's usable blocks, it tells
that follower to delete them. Only an inventory that was addressed to this leader counts, since a former leader's lists no streams.
Without a disk store, a former leader deletes its rows as soon as another replica leads.

Deleting as soon as another replica is the backup was rejected: the follower may have the only copy.

**Test.** `test_former_leader_deletes_its_rows_once_two_others_have_them`.

**Cost.** The leader's comparison each second also visits the followers' streams. That was not measured.
