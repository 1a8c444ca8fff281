# Each epoch of a table began with one `load_batch` call for each row

Case: `load_batch_table_is_hashed_row_by_row`. Found by an independent test of the resumable inventory. No release has this bug.

**Cause.** The order proof preferred fingerprints, for which a dataset with `load_batch` is loaded row by row, because that method may mix rows.

**Fix.** Such a dataset's proof covers whole batches, unless the comparison with the validation samples has computed all fingerprints anyway.

**Cost.** A proof over batches does not resume after an interruption. Not measured.

**Test.** tests/client/test_interrupted_inventory.py.
