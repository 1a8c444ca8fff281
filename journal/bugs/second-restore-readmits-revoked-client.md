# A second restore readmitted a revoked client

Case: `second_restore_readmits_revoked_client`. Found by an independent test of the restore fixes. 0.5.0 refused that client.

**Symptom.** The replica had restored the client's last revocation from its bundle. A host then reported an older history's readmission, and the client trained.

**Cause.** Only `ClientEntry.revocation_digest` gives a revocation precedence over such a readmission, and a restored revocation did not set it.

**Fix.** A restored revocation without a readmission sets it if it revokes the client's last certificate. In two enumerations of about 19,000 histories each, none became worse, and 15 no longer admit a revoked certificate.

**Cost.** Revocations have no order across histories. If the other history's readmission was the later one, the client stays revoked, and needs `gpsl clients add`.

**The general rule.** That fix left the readmission in effect if it arrived first or in the same report, if the other history had renewed the client before revoking it, or if it had revoked an already revoked client, which left no `Revocation`.
Now a certificate stays valid only if it descends from an amendment of every known revocation of its client (`ledger/revocation_order.py`). The leader lists the others in `RestoreRevocations`, so old entries replay as before. A repeated `RevokeClient` leaves a `Revocation`.

Random histories of one client, before and after: 40,000 with one restore and no later command give equal results. In those with two lost histories, about 16% admitted a certificate from before the last revocation, and none does now, unless that revocation was ended with `--issued` and the revoked bundle itself.

**Its cost.** A ledger cannot prove that its own readmission is later than a lost revocation, since a newer backup may have been restored after an older one. So a `revoke` and `add` that the operator repeats before any copy of the lost revocation has arrived needs another `add`. One field in ledger record 7.

**Inherent.** `add --issued` of the revoked certificate also accepts its renewal from another history. The records equal those of a renewal after that readmission.

**Test.** `test_readmission_of_another_history_does_not_undo_a_restored_revocation`; 11 of its 12 cases fail without the rule.
