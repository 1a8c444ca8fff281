# A batch of one row failed every validation

Case `validation_single_row`, found by an independent test of validation.

**Symptom.** With B + 1 validation samples at one client, a model that calls `squeeze()` had no metrics at all.

**Cause.** Each client's rows are split separately.

**Fix.** A single row is evaluated as two copies, of which one is kept.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
