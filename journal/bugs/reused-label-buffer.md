# Every chunk of a request had the last chunk's labels

Case `reused_label_buffer`, found by an independent test of the clients. 0.3.0 has it too.

**Symptom.** With a `load_batch` that fills one label buffer, validation of over 1,024 rows reported an accuracy of 0.64 instead of 1.0,
and training with several chunks in a request reached 0.50. The audit passed.

**Cause.** A reply collected views of the chunks' labels, and the cache kept the inputs, without a copy. The fix of
boundary-preload-aliases-batch-buffer.md had covered only the boundary step.

**Fix.** `RowReader` copies what `load_batch` returns, which replaces that earlier copy.

**Test.** `test_chunks_keep_their_labels_if_load_batch_reuses_a_buffer` in tests/client/test_sample_defects.py.

**Cost.** One copy of each such batch, as collation makes for other datasets.
