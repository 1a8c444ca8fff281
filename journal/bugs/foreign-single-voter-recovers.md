# Another cluster's directory recovered alone

Case `foreign_single_voter_recovers`, found by an independent check of the fixes.

**Symptom.** With its roster record corrupt, and a log that named it as the only voter, the replica showed as a
follower.

**Cause.** The only voter polls nobody. Added replicas that did not vote yet made the damage look repairable, so the
start did not refuse it.

**Fix.** The only voter stays `recovering` while a record is corrupt, and says why.

**Test.** `test_the_only_voter_does_not_recover_with_a_corrupt_record`.

**Cost.** During a change of the replicas, a single replica with a damaged log waits for an added replica's copy or a
backup.
