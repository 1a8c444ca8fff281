# A numeric sample id was read as an index

Case: `lost_list_misreads_numeric_id`. Found by an independent test of the operator's tools.

**Symptom.** On a replaced host, `gpsl audit --sample-id 17` named the step of another sample, and exited with 0.

**Cause.** Without a saved list, any number counted as a dataset index.

**Fix.** A salted digest shows that the samples have ids, so the epoch is reported as not searched. It costs nothing.
The unsalted lists of format 1 still cannot be told from indices.

**Test.** tests/audit/test_incomplete_evidence.py.
