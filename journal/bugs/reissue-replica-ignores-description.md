# `gpsl reissue --replica` used an obsolete set of replicas

**Case:** `reissue_replica_ignores_description`, found by an independent test of the operator's tools. With an operator's bundle from before a
change, it refused a current replica, and issued a bundle for a removed one.

**Cause.** It took the replicas from that bundle.

**Fix.** It takes them from `--description` or the leader, as a full reissue does.

**Test.** `test_reissued_replica_bundle_has_the_replicas_of_the_description`. **Cost.** None.

**A regression.** The fix's independent check gave it a description older than the bundle (`reissue_replica_prefers_old_description`). The later of the two sets now
applies: `test_obsolete_description_does_not_restore_a_removed_replica`.
