# An unquoted comma shifted a row's labels

Case `overlong_row_shifts_labels`, found by an independent test of the data loading.

**Symptom.** A row with one value too many loaded if its last cell was blank.

**Cause.** Surplus blank cells were ignored in any row.

**Fix.** They are allowed only if all rows have the same length.

**Test.** tests/data/test_csv_table.py.

**Cost.** A stray separator at the end of some rows is an error.
