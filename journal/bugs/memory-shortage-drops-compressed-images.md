# A short lack of memory dropped intact compressed images

Case: `memory_shortage_drops_compressed_images`. Found by an independent test of the clients.

**Cause.** pydicom turns every exception of a decoding plugin into a `RuntimeError`, which counted as corrupt data.

**Fix.** The plugin passes a `MemoryError` through, so that it is an outage. An allocation beyond the size that the file's header gives stays corruption, since a retry would never end.

OpenJPEG reports a failed allocation like corrupt data, which a limit on the address space reproduced. After its error, the plugin allocates what an intact frame of the header's size needs. If that fails, it is an outage.

**Cost.** One untouched allocation for each corrupt JPEG 2000 frame. On a host that can never decode a frame of that size, a corrupt one is an outage too.

**Open.** A shortage that has ended by then, or that lies just above that estimate, still drops the sample. So does another codec's own error, which was not reproduced.

**Tests.** `test_lack_of_memory_is_corruption_only_for_a_frame_of_other_dimensions`, `test_jpeg_2000_frame_beyond_the_memory_limit_is_no_corruption` and the `xfail` after it, in tests/data/test_dicom.py.
