# A boundary step held samples twice

`boundary_step_repeats_sample`, found by an independent test of sampling. A Task without ids that shuffled in `load_dataset`
had about 12 samples twice in each boundary step.

**Cause.** The head avoided the tail's indices, which named other samples in the new epoch.

**Fix.** The client compares the tail's content with that of the first 2 B head candidates; no other sample can enter the
head, so the dataset is never read in full. If nothing matches, a transform may depend on the epoch, and the client loads the
new epoch from the old random state to identify the tail.

Failed: the first version searched the second time in an exhausted iterator, and the audit reported a repeat for equal
indices until the allocation said that the list was reordered. Rejected: one seed for all epochs, which freezes random
subsets.

**Test.** tests/client/test_sample_identity.py. **Cost.** Two more loads of each tail sample, and one more `load_dataset` if
the content differs by epoch.

A `load_dataset` that shuffles a shared list in place also reordered the epoch that was still in use.
[dataset-copy-corrupts-cache](dataset-copy-corrupts-cache.md) describes how the client restores that order.
