# A pending renewal undid a revocation after two restores

Case: `pending_renewal_undoes_revocation_after_restore`. Found by an independent test of the operator's tools.

**Symptom.** A revoked client trained again with a bundle that another history had issued, and that it had not used yet.

**Cause.** A restored revocation followed only the links that other revocations had recorded. An unused renewal has none.

**Fix.** A restored revocation of a whole client also voids the other certificates of that roster entry which the lost history does not know. A readmission stays valid if the backup has the revoked certificate. Following renewals back to it [readmitted a revoked one](late-report-readmits-revoked-certificate.md), and was undone.

**Failed attempt.** Voiding all but the readmissions removed a certificate that the lost history had registered again. Seed 155 of the roster's seeded test showed it.

**Cost.** A renewal between a restore and a late report of the revocation needs `gpsl clients add`. No format changes.

**Test.** `test_pending_renewal_does_not_undo_a_revocation`, and 600 fresh seeds of the two seeded tests in that file.
