# A late report readmitted a revoked certificate

Case: `late_report_readmits_revoked_certificate`. Found by an independent test of [another fix](pending-renewal-undoes-revocation.md), of which it was a regression.

**Symptom.** After a restore of state and bundles, a certificate from before the client's latest revocation became its only valid one.

**Cause.** The lost history's readmission was applied through any predecessor of the current certificates, also across a later revocation.

**Fix.** That search is removed. Among about 19,000 enumerated histories of one client, none now admits a revoked certificate that the code before both fixes refused.

**Rejected.** Stopping the search at the ledger's own revocations cannot see those of a third history.

**Cost.** If the backup has only a renewal that the reported history never knew, the client stays revoked, and needs `gpsl clients add`.

**Test.** `test_late_report_applies_no_readmission_through_a_revoked_predecessor`.
