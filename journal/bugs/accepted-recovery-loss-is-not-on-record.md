# A loss accepted with `override-recovery` was not on record

Found by a review of the known issues. After `--accept-loss`, neither `gpsl status` nor `gpsl audit` showed that commits had been discarded.

**Cause.** No leader exists at an override, so the replica only wrote the loss to its event log.

**Fix.** The overridden replica keeps the loss, and passes it to each leader until it has applied a `RecordRecoveryLoss` entry. Status, audit and report list these entries.
They change no verdict: the clients' records decide that.

**Rejected.** A second request by the command: the first of two overrides ends before any leader exists.

**Cost.** One entry for each distinct loss. If every overridden replica loses its disk before that commit, only the event log has the loss.

**Tests.** tests/replica/coordinator/test_recovery_losses.py, and the end of `test_an_override_discards_proven_steps_only_after_their_confirmation`, on real processes.

**A restart before the commit** dropped the entry, as an independent test had read, because the replica kept it only in memory. It is now also in the file `accepted-losses` until it is applied. `test_loss_survives_a_restart_before_its_commit`.

**The entry remains** if the missing replica returns in time and nothing is lost. It states that the operator accepted the loss, which stays true, and it changes no verdict.

**A damaged file** is not removed, because it may be the only record of its loss. It prevents neither a start nor an override, and the warning now names the remedy. `test_damaged_file_of_losses_is_kept_until_the_next_override`.
