# A second call of `load_dataset` reordered an epoch in use

`validation_reshuffles_epoch`, found by an independent check of the clients' fixes. After a new validation row, an epoch used
samples twice and skipped others, if `load_dataset` shuffled a cached list in place.

**Cause.** The split check calls `load_dataset` during an epoch. The order was copied only before the next epoch's load, and
only without sample ids.

**Fix.** `DatasetSource` copies the order of every open epoch before any call of `load_dataset`. The copy now includes arrays,
the parts of a `ConcatDataset`, and dataset classes without a base class.

**Test.** tests/client/test_sample_identity.py. **Cost.** Up to 256 MiB of copied arrays for each open epoch.

A copy made during read-ahead keeps the dataset's prefetcher, so a cancelled prefetcher now discards its futures.
