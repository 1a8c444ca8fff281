# `evaluate --example-data` needed a training sample

Found by reading the code. It has no case.

**Symptom.** An evaluation whose `load_dataset` is empty failed with "has no readable sample".

**Cause.** `measure_row` loaded only the training dataset.

**Fix.** An evaluation then measures a validation row, as its clients do.

**Test.** tests/cli/test_example_data.py.

**Cost.** None.
