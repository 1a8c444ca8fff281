# `gpsl reissue` used an obsolete roster

**Case:** `reissue_ignores_corrupt_record`, found by an independent test of the operator's tools. After one flipped bit, it exited with 0 and gave a revoked client a bundle.

**Cause.** It had its own partial replay of the log, which ended silently at the first invalid record.

**Fix.** It applies every entry to the ledger's own state. Damage before an intact record or the checkpoint's index is an error that names the record.

The commit of a stopped replica's last entries may be recorded nowhere. Leaving them out would undo a confirmed revocation, and refusing them would leave no
remedy once the CA has expired. They count, since a restart of all replicas commits them, unless the replica has seen a later term; then the command refuses.

**Tests.** `tests/deployment/test_roster.py`. **Cost.** The command replays the whole ledger.
