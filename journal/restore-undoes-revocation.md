# The restore procedure omitted the roster

Case `restore_undoes_revocation`, found by an independent test of the operator's tools.

**Symptom.** After a restore of all replicas, a client that was revoked after the backup trained in the next run, and a renewed one was refused.

**Cause.** Only the ledger holds the roster, so no restored replica can know of a later change. The guide did not say so.

**Fix.** The procedure in docs/deployment.md repeats those commands. The code is unchanged, and there is no test.
