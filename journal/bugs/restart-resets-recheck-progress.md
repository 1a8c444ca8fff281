# A restart reset the rechecks

Case `restart_resets_recheck_progress`, found by an independent test of the row store.

**Symptom.** A client with one recheck in each session always compared the same first rows, and a deleted later sample trained.

**Cause.** The round of each chunk's last check was only in memory.

**Fix.** Each recheck saves those rounds. The order of the epochs is derived from them.

**Rejected.** One cursor over all chunks: it would follow a fast upload for ever, and not return to the rows that train next.

**Cost.** Not measured. An unsynced file with a few bytes for each stored chunk. Its loss costs only the order.

**Test.** tests/client/test_recheck.py, with a restart before each recheck.
