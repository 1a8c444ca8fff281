# Rows in both label files were validated on

`copied_validation_rows_leak`, found by an independent test of the clients. 128 of 160 validation images had been trained on.

**Cause.** A key in both datasets was always taken for two samples in different directories.

**Fix.** Such keys name the same samples if the datasets have one directory, or if their content is equal. The client then
refuses to validate, and `--check` fails.

**Test.** tests/client/test_sample_identity.py. **Cost.** A Task that validates on its training ids gets no metrics.
