# Hashing millions of rows held a run's start for minutes

Case: `input_hashing_holds_start`. Found by an independent test of liveness. With 7,500,000 rows without ids and a validation set, the run stayed in `starting` for 3 to 6 minutes.

**Cause.** The listing hashed 32 rows at a time, encoded all generators twice for each chunk, and sorted all earlier durations after every 64 chunks. The order proof and the snapshot then loaded the rows again.

**Fix.** Chunks grow to 1,024 rows while they are fast, and the estimate uses the last 64. One `RowFingerprints` serves the listing, the proof and the snapshot. The split history compares its keys by sorting.

**Failed attempt.** The single pass alone left the inventory at 88 s (measured, on a loaded host). 60 s of those were set operations: `np.unique` of NumPy 2.4 took 2.9 s for 2,500,000 keys, which sort in 0.02 s.

The first estimate used three small chunks, whose fixed cost dominates, and on a loaded host the case once skipped all validation rows. If the chunks have grown, that estimate is now a lower bound, so a slow dataset may be detected 64 chunks later. Omitting it failed: a short dataset then had no timeout.

**Cost.** 17 bytes of memory for each row during an inventory, and 20 on disk. A proof has one more byte, for its method: a dataset whose rows are not all hashed in time keeps the proof over batches, which covers more of them.

**Test.** tests/client/test_interrupted_inventory.py.
