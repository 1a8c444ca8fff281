# A bad sector in the log stopped a replica for good

**Case:** `bad_sector_stops_cluster`, found by an independent test of the storage. With one unreadable sector on each follower, nothing committed again.

**Cause.** The disk queue retried the failed read without end, and counted the disk as unwritable meanwhile.

**Fix.** A segment is read around its bad sectors, and the records in them are repaired from a peer. They may be intact, so they are
never taken for a torn write: an unreadable end of the log is a gap, which is filled, read again, or discarded only on the answer of a
leader or by the operator. Failed reads and repairs no longer block appends. A pack whose overwrite fails is created anew.

**Failed attempt.** Overwriting in place, batch by batch, passes the case. But the kernel reads a sector before it writes a part of it.
With that in the simulated disk, dozens of 600 seeds never converged. A repair now requests all records of the damaged range, across
terms, and replaces the file if they cover every unreadable byte.

**Tests.** `tests/consensus/test_read_errors.py`, and `run_read_error_seed`.

**Cost.** If all replicas restart, and one has a bad sector in last records that no other has, recovery waits for `override-recovery`.
