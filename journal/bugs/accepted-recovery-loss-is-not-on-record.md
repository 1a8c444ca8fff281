# A loss accepted with `override-recovery` was not on record

Found by a review of the known issues. After `--accept-loss`, neither `gpsl status` nor `gpsl audit` showed that commits had been discarded.

**Cause.** No leader exists at an override, so the replica only wrote the loss to its event log.

**Fix.** The overridden replica keeps the loss, and passes it to each leader until it has applied a `RecordRecoveryLoss` entry. Status, audit and report list these entries.
They change no verdict: the clients' records decide that.

**Rejected.** A second request by the command: the first of two overrides ends before any leader exists.

**Cost.** One entry for each distinct loss. If every overridden replica dies between the election and that commit, only the event log has the loss.

**Tests.** tests/replica/coordinator/test_recovery_losses.py, and the end of `test_an_override_discards_proven_steps_only_after_their_confirmation`, on real processes.

**Leads of an independent test.** The entry remains if the missing replica returns and nothing is lost. By reading, a restart of the overridden replica before the commit also drops the entry.
