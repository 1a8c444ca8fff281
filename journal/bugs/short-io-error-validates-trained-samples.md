# A short I/O error made an evaluation validate trained samples

Case `short_io_error_validates_trained_samples`, found by an independent test of [a fix](bad-sector-blocks-inventory.md). No release has it.

**Symptom.** 4 training files without ids raised `EIO` for 45 s, and then trained. Their 4 copies were validated.

**Cause.** The hash of the training inputs omitted them after a quarter of the timeout, so no validation sample matched them.

**Fix.** The comparison with validation samples loads the omitted rows again, and treats each I/O error as an outage. An inventory that fails there admits no validation sample, and the evaluation compares both datasets again.

**Cost.** A client without ids trains despite a lasting bad sector, but cannot validate until that file is restored or deleted. A longer wait was rejected: the file can return after any timeout, and train.

**Test.** `test_io_error_hides_no_copy_of_a_training_sample_from_validation` in tests/client/test_slow_samples.py. The `xfail` test before it shows the cost.
