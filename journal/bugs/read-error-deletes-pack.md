# A failed read deleted intact data

**Case:** `read_error_deletes_pack`, found by an independent test of the storage. After 8 s of EIO on all replicas, each had deleted the
pack with the committed state, and no leader was ever elected again.

**Cause.** Any `OSError` counted as a missing blob. The store forgot the blob's pack, which then looked unused. The same mistake was in:

- the start of a single replica, which cut its log at an entry with an unreadable blob;
- the start of any replica, which released the packs of blobs that it could not read;
- the discarding of an entry whose blob every replica "lacks", although it may have committed;
- the replacement of a blob's file, which deleted the old file before it wrote the new one.

**Fix.** "Unreadable" is a third state beside "valid" and "missing". Such a blob is requested from the peers and read again every election
timeout. Its pack is reserved until it is readable, replaced, or released under a checkpoint. ENOENT counts as absence only if the
directory's listing confirms it. A replacement is renamed over the old file.

**Failed attempt.** Treating an unreadable `vote` as lost, which recovery rebuilds, seemed safe. The simulation showed two leaders of one
term in several of 600 seeds, because transient errors strike all replicas at once. Unreadable metadata is now rebuilt only once the peers have loaded theirs.

**Tests.** `tests/consensus/test_read_errors.py`, and `run_read_error_seed` in the deterministic simulation.

**Cost.** A permanently unreadable blob of an entry that no other replica has blocks recovery until `override-recovery`, and the status
says so. No replica can tell that from a transient error on the last copy of a committed entry.
