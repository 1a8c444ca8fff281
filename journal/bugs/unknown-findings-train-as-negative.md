# Unknown findings trained as negatives

Case `unknown_findings_train_as_negative`, found by an independent test of the data loading.

**Symptom.** `NA`, `NULL` or `unknown` in a findings column gave 0 for every class.

**Cause.** Only an empty cell was blank.

**Fix.** The words for unknown, and spreadsheets' error values, make the unlisted classes unknown (`data/findings.py`).

**Test.** tests/data/test_labels.py.

**Cost.** None.
