# A rehearsal misreads validation labels

Case `tune_reinterprets_validation_labels`, found by an independent check of recent fixes, on real processes.

**Symptom.** `gpsl tune` reads int32 validation labels as about 0 beside float32 training labels, with no error.

**Cause.** `_run_validation` passes the training type with the unconverted bytes. It should refuse them.

**Fix.** None has been tried.

**Test.** tests/tuning/test_validation_labels.py, as an expected failure.

**Cost.** None.
