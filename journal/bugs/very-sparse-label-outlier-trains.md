# Very sparse labels in another unit were trained on

`very_sparse_label_outlier_trains`, found by a review of the clients' code. With 99% zeros, a factor of 1,000 caused no hold.

**Cause.** 64 evenly spaced probes found fewer than 3 nonzero labels.

**Fix.** A client probes up to 4,096 drawn rows, within 8 MiB of inputs and 1% of `departure_timeout_s`. Fewer than 3 nonzero
labels among those are still not compared: one large value may be valid.

**Test.** tests/client/test_sample_defects.py. **Cost.** 75 ms for each epoch of a table whose labels are all 0.

**Fewer than 3 cannot be decided.** Two labels of 1,000 among zeros are the same data whether they are two large valid values or two
values in another unit, so a check holds both or neither. Attempt: with a minimum of 1, 2 or 3 labels, 100 correct clients with log-normal labels
had a false hold in 10%, 0.4% and 0.03% of 20,000 trials at a sigma of 1.5, and in 65%, 15% and 3.5% at a sigma of 2. The minimum stays 3.
