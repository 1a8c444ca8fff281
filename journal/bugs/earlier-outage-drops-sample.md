# An earlier outage dropped a sample at its first I/O error

Case `earlier_outage_drops_sample_at_first_io_error`, found by an independent test of [a fix](bad-sector-blocks-inventory.md). No release has it.

**Symptom.** 25 s after an outage of 6 s, a sample that raised `EIO` for 3 s was dropped at once.

**Cause.** A row kept the time of its first failure until it loaded, which may be an epoch later.

**Fix.** Only a continuous failure counts. All times are discarded when no row loads, and a row's time restarts after 60 s, or half of `departure_timeout_s`, without a load of it. A row that has reached the timeout stays unreadable until it loads.

**Cost.** A repeated I/O error loads up to 3 other rows. The wait of an inventory no longer shortens that of training.

**Test.** `test_earlier_io_error_does_not_count_for_a_later_one` in tests/client/test_slow_samples.py.
