# A program that appends to the labels file excluded its clinic

Case `open_labels_file_excludes_clinic`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** With the file open and a row every 15 s, each load failed with "is still being written". No release had this bug.

**Cause.** A load needed 30 s without a change. Each retry also restarted the age of a file with a future modification time.

**Fix.** The state of a file's writes outlives a load. A file that has only grown by complete lines does not wait for its writer, and any file is read after 60 s of failed loads.

**Cost.** Not measured. An export of more than 60 s at an epoch's start is read incomplete, as in 0.5.0. A restarted client has no former size, so it may wait those 60 s once.

**Test.** `test_no_writer_blocks_the_loads_indefinitely` in tests/data/test_labels_file.py.
