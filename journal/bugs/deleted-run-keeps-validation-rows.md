# A deleted run kept its validation rows

Case `deleted_run_keeps_validation_rows`, found by an independent test of the row store.

**Symptom.** A run was deleted while its final evaluation waited. Its validation rows and their keys stayed until the next run.

**Cause.** Deletion and copying each had their own test for a pending final evaluation, and neither knew of deleted runs.

**Fix.** Both use `may_read_rows`, which is false for a deleted run.

**Test.** `test_deleted_run_keeps_no_validation_rows`.

**Cost.** None.
