# A boundary step's batches shared one buffer

Case `boundary_preload_aliases_batch_buffer`, found by an independent check of the clients' dataset loading.

**Symptom.** With a cached dataset whose `load_batch` fills one buffer, a boundary step had 21 distinct samples of 32.

**Cause.** Its batches were loaded in advance, and stored without a copy.

**Fix.** They are copied.

**Test.** `test_boundary_batches_do_not_share_the_buffer_of_load_batch` in tests/client/test_reused_dataset.py.

**Cost.** None.
