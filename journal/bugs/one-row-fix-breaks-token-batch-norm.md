# BatchNorm on reshaped tokens had a wrong gradient for one row

Case `one_row_fix_breaks_token_batch_norm`, found by an independent check of the trainer's fixes.

**Symptom.** The weights differed from plain PyTorch.

**Cause.** PyTorch's fast CPU kernel also misreads the strides of the input. The [first
fix](quota-of-one-gives-wrong-gradient.md) made only the gradient contiguous.

**Fix.** The gradient's copy is contiguous in no memory format, which selects the general kernel. Copying the input's
strides was rejected, because reading a saved input would repeat a checkpoint's forward pass.

**Test.** tests/training/test_single_row.py.

**Cost.** The general kernel is slower, in passes with one row on a CPU.
