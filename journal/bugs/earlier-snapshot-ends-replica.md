# An undecodable snapshot ended the replica

**Case:** `earlier_snapshot_ends_replica`, found by an independent test of upgrades. Every start on a directory of commit 0187a61 ended with a `ValidationError`.

**Cause.** A field's type changed without a new snapshot version, and decoding errors were not caught. **Fix.** Such a snapshot is rebuilt from the log.

**Test.** `test_an_undecodable_snapshot_is_rebuilt`. **Cost.** One replay.
