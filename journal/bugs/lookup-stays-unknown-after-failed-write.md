# The lookup stayed "unknown" after a failed write or a power loss

Case `lookup_stays_unknown_after_failed_write`, found by the independent history check.

**Symptom.** After one failed write, or a power loss in a run with a row store, the use of every unused sample was unknown for good, although no record of a reply was lost.

**Cause.** The writer left the torn record in its file, where it looks like a corrupt one. The `progress-*` files were never synced.

**Fix.** The writer truncates a failed write, or deletes a file that has nothing else. If that fails too, it tries again before the next record. Progress records are synced like the others.

**Test.** tests/client/test_record_files.py. The simulation has no record files.

**Cost.** One sync for each progress report.

**Limits.** A power loss during a write can still tear that record. No later process can tell it from a corrupt record of a sent reply, so the answer is "unknown", and never wrong.
