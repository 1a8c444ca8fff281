# A deleted `chains` directory blocked the next run

Case `deleted_chain_directory_blocks_runs`, found by an independent test of a replica's files.

**Symptom.** The next run stayed at step 0, and the replica asked for free space on a healthy disk.

**Cause.** Only the start and a rebuild created the directory. The writer retried its `open` without it.

**Fix.** The writer creates the directory whenever it opens a chain.

**Test.** `test_deleted_chains_directory_is_created_for_the_next_run`.

**Cost.** One `stat` for each run.
