# One row in a reentrant checkpoint had a wrong gradient

Case `reentrant_checkpoint_single_row`, found by a reading of [an earlier fix](quota-of-one-gives-wrong-gradient.md).

**Symptom.** With a frozen client-side BatchNorm and quotas of one sample, the weights after 20 steps differed by 0.025
between `use_reentrant=True` and `False`. They are now equal.

**Cause.** Such a checkpoint builds its graph only in the backward pass, so the correction did not find its nodes.

**Fix.** The checkpoint's `run_function` is wrapped, and the correction traverses the graph that it returns. A dispatch
mode was rejected, because it changes the kernels of composite operators. A custom checkpoint that stores its function
under another name is not covered.

**Test.** `test_single_row_may_pass_through_checkpoints` in tests/training/test_single_row.py.

**Cost.** One traversal for each checkpoint, in a pass with one row.
