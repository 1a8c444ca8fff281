# A pause in an export dropped healthy samples

Case `slow_export_drops_healthy_samples`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** An export rewrote the file in place with a pause of 6 s, and the rows of its second part were dropped. No release had this bug.

**Cause.** A table that was 2 s old counted as complete if no writer was visible.

**Fix.** A table that was written in place and lacks a row of the epoch applies after 30 s, or after 5 minutes if it lacks the former last row. The former table applies meanwhile.

**Cost.** Not measured. A row that is removed in place trains for that much longer, unless its image is deleted too. A longer pause, or an export to a new inode, still looks like removed rows.

**Test.** `test_removal_in_place_waits_for_an_invisible_writer` in tests/data/test_labels_file.py.
