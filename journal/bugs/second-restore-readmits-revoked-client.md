# A second restore readmitted a revoked client

Case: `second_restore_readmits_revoked_client`. Found by an independent test of the restore fixes. 0.5.0 refused that client.

**Symptom.** The replica had restored the client's last revocation from its bundle. A host then reported an older history's readmission, and the client trained.

**Cause.** Only `ClientEntry.revocation_digest` gives a revocation precedence over such a readmission, and a restored revocation did not set it.

**Fix.** A restored revocation without a readmission sets it if it revokes the client's last certificate. In two enumerations of about 19,000 histories each, none became worse, and 15 no longer admit a revoked certificate.

**Cost.** Revocations have no order across histories. If the other history's readmission was the later one, the client stays revoked, and needs `gpsl clients add`.

**Open.** If both histories arrive in one report, as from the bundles at a further restore, the readmission applies. It also does if it arrives first.

**Test.** `test_readmission_of_another_history_does_not_undo_a_restored_revocation`, whose xfail case is the single report.
