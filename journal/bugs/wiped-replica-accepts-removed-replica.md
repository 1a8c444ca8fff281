# A replica that had lost its disk accepted a removed one

Found by a review of the manual. Until it had caught up, it exchanged logs with a removed replica on its peer port.

**Cause.** Only the state directory had the new set of replicas. The bundle from `new-replicas`, which the guide named as the remedy, is written before the change is complete, so it could lack the removal too.

**Fix.** When a change that removes a replica is complete, each kept replica writes the set to `current-replicas.json` in its bundle. Only a start without a log reads it.
A start with a log deletes it, and writes it again from the committed set.

**Failed attempt.** The first fix rewrote `bundle.json`. An independent test (`restore_before_replica_change_has_no_leader`) then restored backups from before the change, as the guide describes, and got no leader:
the bundles' later set overrode the restored logs.

**What remains.** A read-only bundle. The replica warns, and names the command that replaces it.

**Cost.** One small write on each replica for each removal, and at each later start.

**Tests.** `test_a_kept_replica_refuses_a_removed_one_after_the_loss_of_its_disk`, on real processes, and `test_replica_bundle_stores_only_a_complete_removal_of_another_replica`.
