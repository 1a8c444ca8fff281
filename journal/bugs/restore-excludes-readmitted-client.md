# A restore silently omitted a readmitted client

Case: `restore_excludes_readmitted_client`. Found by an independent test of the operator's tools.

**Symptom.** With a backup from between `clients revoke` and `clients add`, the next run had 20 steps instead of 40.

**Cause.** A restored readmission only replaced a valid certificate, and the restored client had none.

**Fix.** `RestoreRevocations` also carries readmissions. One counts only if it has amended the client's last `RevokeClient` entry, so a revocation after the restore stays final.

**Failed attempts.** Following the replacements of the last serial number readmitted clients that the operator had revoked after the restore. A separate `RegisterClients` entry amended unrelated revocations. The seeded tests of the roster found both. An independent test then showed that, after two restores, a renewal from one history counted as the readmission for a revocation in another, which 0.5.0 also did in one order (`second_restore_undoes_revocation`). Letting only a revocation without an amendment win failed too: if the renewal was reported first, or after a readmission. Now only readmissions replace a revoked client's certificates, and the entry lists the renewals that it voids.

**Cost.** Two fields in the ledger's formats. No time; not measured.

**Test.** `test_restore_keeps_a_readmission_unless_the_operator_revokes_again` in tests/replica/coordinator/test_certificates.py.
