# Reissued bundles had no revocations

Case: `reissue_omits_revocations`. Found by an independent test of the operator's tools.

**Symptom.** After a reissue and a restore of all replicas, a revoked client was a member again, and a renewed one was refused.

**Cause.** A replica wrote `revocations.json` only when it ran, and the clients' copies had the old CA's signature.

**Fix.** Every new replica's bundle, and the new operator's, gets the file, signed with a new replica's key. That includes `reissue --replica` and `replicas change`.

**Cost.** None.

**Tests.** The end of `test_stale_description_is_refused_or_gets_the_operators_revocations` in tests/deployment/test_reissue.py.
