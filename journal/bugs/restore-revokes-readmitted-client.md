# A restore left a readmitted client revoked

Cases: `second_restore_revokes_readmitted_client`, `restore_loses_readmission_after_three_revocations`. Found by an independent test of random restores.

**Symptom.** The client's current bundle was refused after the restore, until another `gpsl clients add`.

**Cause.** The readmission did not amend a revocation that preceded it. In the first case, a restored revocation named a lost renewal, and the roster's `last_serial` was its predecessor.
That mattered once [a certificate had to descend from an amendment of every revocation](second-restore-readmits-revoked-client.md).
In the second, the roster had a chained digest for a repeated `RevokeClient`, and its `Revocation` had that of the entry alone.

**Fix.** A readmission also amends the client's revocations of each successor of `last_serial`. The `Revocation` of a repeated entry has the chained digest.

**Failed attempt.** Omitting the chain. Equal entries of two histories then had one digest, and a late report undid a revocation.

**Test.** `test_readmission_after_a_lost_renewal_and_revocation_survives_a_second_restore`, `test_restore_keeps_the_readmission_after_repeated_revocations`.
In 56,000 random histories, no further certificate from before the last revocation is valid.

**Cost.** Not measured: one more pass over the revocations for each readmission.
