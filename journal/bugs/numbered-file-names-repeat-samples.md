# Ids such as `7.png` were trusted although they counted rows

Case `numbered_ids`, found by a review of the manual.

**Symptom.** A Task built its ids from row numbers, and its rows were exchanged during a restart. 4 of 60 samples trained twice.

**Cause.** An id with a file suffix counted as a name, so the dataset had no use log.

**Fix.** Ids also need the log if the first 256 differ only in one number that grows by 1 in each row. Those of an `ImageDataset`, or of a dataset that holds one, stay trusted.

**Cost.** A Task's own dataset of really numbered files has the [log's cost](../decisions/use-log.md), unless it sets `has_fixed_order`.

**Open**, each with an `xfail` test in tests/client/test_lost_state.py:

| Case | Why it stays |
| --- | --- |
| Image files exchange their names | A replaced image is a documented correction. A log would decode every augmented image twice, and read 15 s of images in each inventory. Not built. |
| A dataset that takes over 15 s to hash loses its log | Only a hash of all inputs shows that they are unchanged. That adds a pass over the dataset to each epoch boundary, for which all clients wait. Departing without one would drop unchanged data after each lost disk. Neither was built. |
| Samples or parts move and change at once | The data equals that after corrections in place, which must be accepted. |

**Test.** `test_file_names_that_count_the_rows_are_not_trusted` in the same file.
