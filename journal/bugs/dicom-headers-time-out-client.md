# A large DICOM client timed out while it read the headers

Case `dicom_headers_time_out_large_client`, found by an independent test of patient recognition.

**Symptom.** A client with 200,000 files and no patient column exceeded a `departure_timeout_s` of 30 s, and the drop guard held the run.

**Cause.** Reading the headers reported no progress.

**Fix.** Every 64 files count as a completed load, within a dataset method and within `list_split`.

**Rejected.** Reading no header for a Task without validation: the history would lack the patients of trained images that are removed later, and a later evaluation would admit their other images.

**Test.** tests/data/test_patients.py.

**Cost.** Each process still reads all headers before its first step, and the limit of `MAX_LOAD_TIMEOUTS` applies. The reports were not measured.
