# A short lack of memory dropped intact compressed images

Case: `memory_shortage_drops_compressed_images`. Found by an independent test of the clients.

**Cause.** pydicom turns every exception of a decoding plugin into a `RuntimeError`, which counted as corrupt data.

**Fix.** The plugin passes a `MemoryError` through, so that it is an outage. An allocation beyond the size that the file's header gives stays corruption, since a retry would never end.

**Cost.** None. A codec that reports a failed allocation as its own error still drops the sample.

**Tests.** `test_lack_of_memory_is_corruption_only_for_a_frame_of_other_dimensions` in tests/data/test_dicom.py.
