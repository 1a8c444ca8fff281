# Very sparse labels in another unit were trained on

`very_sparse_label_outlier_trains`, found by a review of the clients' code. With 99% zeros, a factor of 1,000 caused no hold.

**Cause.** 64 evenly spaced probes found fewer than 3 nonzero labels.

**Fix.** A client probes up to 4,096 drawn rows, within 8 MiB of inputs and 1% of `departure_timeout_s`. Fewer than 3 nonzero
labels among those are still not compared: one large value may be valid.

**Test.** tests/client/test_sample_defects.py. **Cost.** 75 ms for each epoch of a table whose labels are all 0.
