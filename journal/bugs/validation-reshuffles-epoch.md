# A second call of `load_dataset` reordered an epoch in use

`validation_reshuffles_epoch`, found by an independent check of the clients' fixes. After a new validation row, an epoch used
samples twice and skipped others, if `load_dataset` shuffled a cached list in place.

**Cause.** The split check calls `load_dataset` during an epoch. The order was copied only before the next epoch's load, and
only without sample ids.

**Fix.** Every later call of a dataset method runs inside `preserve_orders`. The first fix copied more of the dataset, and caused
[dataset-copy-corrupts-cache](dataset-copy-corrupts-cache.md), which describes the mechanism and its cost.

**Test.** tests/client/test_sample_identity.py.
