# Open: one sample on a bad sector blocks its client

Case `bad_sector`, a known issue from a test of [the retries of a hash](transient-read-error-blocks-inventory.md).

**Symptom.** A client without ids never finishes its inventory. One with ids times out at that sample in each epoch.

**Cause.** Every I/O error counts as an outage of the host.

**Attempts, undone.** Independent tests found a silent wrong result after each.

1. A row that had raised `EIO` or `EBADMSG` for `departure_timeout_s` counted as unreadable, if another row loaded. A hash omitted it after a quarter of that time, or 75 s.
   [An earlier outage counted](earlier-outage-drops-sample.md), and [copies of trained samples were validated](short-io-error-validates-trained-samples.md).
2. Only a continuous failure counted, and the comparison with validation samples loaded the omitted rows again. The stored history of training samples still lacked them.
   Files that failed in the inventory, trained and were then deleted had their copies validated (case `deleted_file_after_io_error_validates_its_copy`).

A file can become readable after any timeout, so a fix must keep a row that a hash has omitted out of training.

**Test.** `test_bad_sector_blocks_no_inventory` (`xfail`) in tests/client/test_slow_samples.py. `test_io_error_omits_no_sample_from_the_listed_training_data` covers the second attempt's bug.
