# A partial copy of a dataset corrupted its cache

`dataset_copy_corrupts_cache`, found by an independent check of the clients' fixes. A dataset with a lazy cache trained on zeros.
0.3.0 did not have this bug.

**Cause.** To keep an open epoch's order, the client copied some attributes of the Task's dataset object and shared the others:
here it cloned the cache's tensor, and shared the set of cached indices.

**Fix.** That copy is deleted. Only an exact `Subset` or `ConcatDataset` is copied, and every sample comes from the Task's own object.
`preserve_orders` compares fingerprints before and after each later call of a dataset method. If they differ, a row mapping is inferred from
snapshots of the dataset's lists and arrays, and used only if it reproduces every fingerprint. If samples moved and there is no such mapping,
the client refuses the epoch with the cause. A new transform alone is accepted.

**Failed attempts.** Copying lists and vectors, and then arrays within a budget too: no rule tells which attributes belong together.

**Test.** tests/client/test_epoch_order.py. **Cost.** For each open epoch and later load, about 34 sample loads (0.8% of the rows above 4,096),
and up to 256 MiB of snapshots during the call. Up to 4,096 more loads if inputs changed and the labels do not exclude a shuffle.

**Open.** A reordering that misses every probed row, or that no snapshot shows while every input changes too, is not detected.
