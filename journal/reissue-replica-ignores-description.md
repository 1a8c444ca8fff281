# `gpsl reissue --replica` used an obsolete set of replicas

**Case:** `reissue_replica_ignores_description`, found by an independent test of the operator's tools. With an operator's bundle from before a
change, it refused a current replica, and issued a bundle for a removed one.

**Cause.** It took the replicas from that bundle.

**Fix.** It takes them from `--description` or the leader, as a full reissue does.

**Test.** `test_reissued_replica_bundle_has_the_replicas_of_the_description`. **Cost.** None.
