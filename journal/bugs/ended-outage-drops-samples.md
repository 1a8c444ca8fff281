# An outage that ended during its measurement dropped readable samples

Found by an independent check of the replaced tests: `test_lost_mount_waits_for_its_return_or_the_operator` once dropped 2 samples.

**Cause.** If the storage returned while `measure_burst` probed it, the burst seemed to have 6 samples instead of 40, and passed the drop guard. The failed samples were loaded again only if it had none.

**Fix.** They are always loaded again after the probes, and the request is retried if one is readable.

**Cost.** One more load of each failed sample in a burst.

**Tests.** `test_outage_that_ends_during_the_probes_is_not_underestimated` in tests/client/test_row_uploads.py.
