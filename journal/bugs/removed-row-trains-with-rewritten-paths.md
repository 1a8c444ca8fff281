# A removed row trained if the Task rewrote its path

Case `removed_row_trains_with_rewritten_paths`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** The Task stripped a prefix from `sample_ids`, and a removed row trained.

**Cause.** The Task's path was looked up among the file's paths.

**Fix.** A path that the file never listed matches the rows that differ from it only in leading directories. It is removed once all of them are. Matching by index was rejected, because a Task may also filter or reorder its rows.

**Cost.** Not measured. One scan of the paths for each load of such a removed row. After any other rewrite, a removal applies at the next epoch or restart.

**Test.** `test_row_is_removed_after_the_task_has_rewritten_its_path` in tests/data/test_labels_file.py.
