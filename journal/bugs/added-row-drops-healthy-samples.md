# A correction with an added row lost healthy samples

Case `added_row_drops_healthy_samples`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** At least 21 of 240 samples counted as missing, and the run waited for `accept-loss`. No release had this bug.

**Cause.** The load for the correction applied `random_split` to a file of another length.

**Fix.** In each repeated load of an epoch, `ImageDataset` has the rows of the first load, with their current labels. A removed row keeps its index, and is unreadable.

**Cost.** Not measured. One more copy of the labels for each open epoch. A restarted client still splits the whole new file.

**Test.** `test_correction_passes_through_the_task_and_loses_no_sample` in tests/client/test_waiting_samples.py.
