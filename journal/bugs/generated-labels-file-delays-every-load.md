# A generated labels file delayed every load

Case `generated_labels_file_delays_every_load`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** A Task that writes its own CSV waited 2 s in each load. No release had this bug.

**Cause.** The minimum age also applied to the process's own writes.

**Fix.** The first read after a write of this process does not wait. A first attempt exempted every later read too, which an existing test caught.

**Cost.** Not measured. The audit hook keeps the last 64 written paths. A write by a native library or a child process still waits.

**Test.** `test_file_of_this_process_is_read_at_once` in tests/data/test_labels_file.py.
