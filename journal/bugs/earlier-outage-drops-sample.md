# An earlier outage dropped a sample at its first I/O error

Case `earlier_outage_drops_sample_at_first_io_error`, found by an independent test of [a fix](bad-sector-blocks-inventory.md). No release has it.

**Symptom.** 25 s after an outage of 6 s, a sample that raised `EIO` for 3 s was dropped at once.

**Cause.** A row kept the time of its first failure until it loaded, which may be an epoch later.

**Fix.** That fix is undone: an I/O error drops no sample. Counting only continuous failures had repaired this case, but not [another](short-io-error-validates-trained-samples.md).

**Test.** `test_earlier_io_error_does_not_count_for_a_later_one` in tests/client/test_slow_samples.py.
