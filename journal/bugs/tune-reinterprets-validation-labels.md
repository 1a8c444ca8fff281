# A rehearsal misread validation labels

Case `tune_reinterprets_validation_labels`, found by an independent check of recent fixes, on real processes.

**Symptom.** `gpsl tune` read int32 validation labels as about 0 beside float32 training labels, with no error.

**Cause.** `_run_validation` passed the training type with the unconverted bytes.

**Fix.** A rehearsal accepts and selects label types with the coordinator's functions in `Layout`. It omits and logs each client that a
cluster would list as missing, and fails with both layouts if no client remains.

**Test.** tests/planning/test_validation_labels.py.

**Cost.** None.
