# `gpsl reissue` restored a removed replica

**Case:** `reissue_restores_removed_replica`, found by an independent test of the operator's tools. The last replica set of an idle cluster did not count, because no later
record stated its commit. See [reissue-ignores-corrupt-record](reissue-ignores-corrupt-record.md) for the fix.

**Test.** `test_the_description_has_the_last_replicas_and_no_revoked_serial`.
