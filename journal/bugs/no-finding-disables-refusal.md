# `No Finding` disabled the refusal of a file without negatives

Case `no_finding_disables_refusal`, found by an independent test of the data loading.

**Symptom.** Two classes trained on positives alone, with only a warning.

**Cause.** The blanks of `No Finding` became zeros before the check looked for any zero.

**Fix.** The check reads the file's own zeros. Repeated rows are now also compared under `blank_label`, so their order
no longer matters.

**Test.** tests/data/test_labels.py.

**Cost.** None.
