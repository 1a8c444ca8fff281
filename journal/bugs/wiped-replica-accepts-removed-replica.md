# A replica that had lost its disk accepted a removed one

Found by a review of the manual. Until it had caught up, it exchanged logs with a removed replica on its peer port.

**Cause.** Only the state directory had the new set of replicas. The bundle from `new-replicas`, which the guide named as the remedy, is written before the change is complete, so it could lack the removal too.

**Fix.** When a change that removes a replica is complete, each kept replica writes the set to its `bundle.json`, as the operator does. The recovery already supported such a bundle, from `gpsl reissue --replica`.
The revocation lists of a removed replica are judged by the same set, so they no longer count after a restore of one disk.

**Rejected.** A separate file of removed ids: restoring the earlier bundles over the directory, as a restore from before the change requires, would leave it in place.

**What remains.** A read-only bundle. The replica warns, and names the command that replaces it.

**Cost.** One small write on each replica for each removal. A restore from before the change needs the earlier `bundle.json`, as the guide already said.

**Tests.** `test_a_kept_replica_refuses_a_removed_one_after_the_loss_of_its_disk`, on real processes, and `test_replica_bundle_stores_only_a_complete_removal_of_another_replica`.
