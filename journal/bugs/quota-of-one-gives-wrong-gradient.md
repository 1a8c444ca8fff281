# A client with one sample sent a wrong gradient

Case `quota_of_one_gives_wrong_gradient`, found by an independent test of the clients.

**Symptom.** With a frozen BatchNorm before a conversion to tokens, the update had a relative error of 0.37.

**Cause.** PyTorch's CPU backward pass of `batch_norm` is wrong for one row whose gradient is a channels-last view.

**Fix.** For one row, each such node of the graph gets a
[strided copy](one-row-fix-breaks-token-batch-norm.md) of its gradient. A node inside a reentrant
checkpoint is not in that graph, and [is corrected later](reentrant-checkpoint-single-row.md).

**Test.** tests/training/test_single_row.py.

**Cost.** One traversal of the graph, and one copy for each such layer, in a pass with one row.
