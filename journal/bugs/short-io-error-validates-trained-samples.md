# A short I/O error made an evaluation validate trained samples

Case `short_io_error_validates_trained_samples`, found by an independent test of [a fix](bad-sector-blocks-inventory.md). No release has it.

**Symptom.** 4 training files without ids raised `EIO` for 45 s, and then trained. Their 4 copies were validated.

**Cause.** The hash of the training inputs omitted them after a quarter of the timeout, so no validation sample matched them.

**Failed attempt.** The comparison with validation samples loaded the omitted rows again, but the stored history of training samples still lacked them.
If the files were deleted after they had trained, their copies were validated (case `deleted_file_after_io_error_validates_its_copy`).

**Fix.** No hash omits a row because of an I/O error.

**Cost.** A lasting I/O error [blocks the inventory](bad-sector-blocks-inventory.md) of a client without ids, as in 0.5.0.

**Test.** `test_io_error_hides_no_copy_of_a_training_sample_from_validation` and `test_io_error_omits_no_sample_from_the_listed_training_data` in tests/client/test_slow_samples.py.
