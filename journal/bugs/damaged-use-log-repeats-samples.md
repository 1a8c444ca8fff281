# A damaged record of the use log repeated a sample

Case `damaged_record`, found by a review of the manual, which stated it as a limit.

**Symptom.** After a restart with damaged records and exchanged rows, those samples trained twice. The client only warned.

**Cause.** A damaged record lost its entry. The inventory's snapshot replaces it only if that is intact and covers the sample.

**Fix.** Each record is also written to an unsynced copy, at the same offset. A record that is damaged in both makes the log count as lost, so the client needs the [order proof](reorder-after-state-loss-repeats-samples.md).

After an I/O error of the log itself, a complete copy replaces it. Without one the error is raised, since it may be transient. An independent test found that gap in the code.

The proof alone was rejected: for a slow dataset it covers the same samples as the snapshot, and it fails after any correction.

**Cost.** 29 more bytes for each sample, and one unsynced append for each request. A restart reads the log twice. Not measured.

**Test.** `test_damaged_record_repeats_no_sample` and `test_io_error_of_the_use_log_reads_a_complete_copy` in tests/client/test_lost_state.py.
