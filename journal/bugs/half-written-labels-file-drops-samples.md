# A half-written labels file lost samples silently

Case `half_written_labels_file_drops_samples`, found by an independent test of the clinics' data.

**Symptom.** A client joined during an export, and its epoch had half of its 400 images, with no drop on record.

**Cause.** Any valid prefix of the file was read, and a first inventory has no earlier count to compare.

**Fix.** A file is read only if it is unchanged for 2 s before the read and during it. While another process has it open for writing, that time is 30 s. A load waits 5 s, and then reports a problem and retries.

**Rejected.** Waiting for every writer: a spreadsheet program keeps a complete file open. A file lease: only the owner may take one, and it also sees the Task's own temporary file.

**Cost.** Not measured. A load within 2 s of a change waits, and one within 30 s lists the host's open files. The wait is [bounded](open-labels-file-excludes-clinic.md). An export that pauses for longer than those times is still misread.

**Test.** tests/data/test_labels_file.py.
