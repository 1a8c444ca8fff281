# An offline reissue gave a readmitted client no bundle

Found by a review of [the fix for stale descriptions](reissue-from-stale-replica.md), and reproduced with a description from between `clients revoke` and `clients add`.

**Cause.** The operator's revocations had the readmission, but the description listed only valid clients, so it applied to none.

**Fix.** The description also lists the revoked clients.

**Cost.** One field in the unreleased format 2 of `cluster.json`.

**Test.** `test_stale_roster_gets_a_readmission_from_later_revocations` in tests/deployment/test_roster.py.
