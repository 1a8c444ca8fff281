# The status omitted the copy while a final evaluation waited

Case `status_omits_copy_before_final_evaluation`, found by an independent test of the [status of the copy](status-hides-single-copy.md).

**Symptom.** Two replicas held validation rows, but the status had no line on the store, so the documented rolling restart could not begin.

**Cause.** The status shows the store only with a lead, and a finished run had none.

**Fix.** A finished run has a lead of 0 steps while any replica stores its validation rows.

**Test.** `test_deleted_run_keeps_no_validation_rows` checks the status before and after the deletion.

**Cost.** None.
