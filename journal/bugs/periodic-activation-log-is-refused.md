# A periodic log of `outputs.abs().mean()` was refused as state

Case `periodic_activation_log_is_refused`, found by an independent test of the client's checks. No release has this bug.

**Symptom.** The check refused a client half whose counter only decided when to log a statistic, or to assert.

**Cause.** It compared all operators of a counter's branches, apart from those with a scalar result.

**Fix.** It compares only the operators on which a result depends, by their storages. A test of a boolean tensor that only some branches make is run again with the opposite result, and must then raise or change nothing.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. A traced pass keeps its temporary tensors, and each such test takes one more pass.
