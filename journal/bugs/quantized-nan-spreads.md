# A masked NaN paused a run with quantized gradients

Case `quantized_nan_spreads`, found by a check of an earlier fix.

**Symptom.** [The same pause](masked-infinite-gradient.md), with `qint8` or `qint4`.

**Cause.** One NaN made its channel's scale NaN, and so all its values.

**Fix.** Such a channel is stored with a negative scale, and its highest code stands for NaN. Finite rows keep their
bytes. Replacing the NaN by 0 on the leader was rejected, because that hides a real divergence.

**Test.** tests/model/test_quantization.py and tests/end_to_end/test_masked_gradient.py.

**Cost.** Part of client protocol 4. One scan of the scales in each conversion, and a batch with a NaN bypasses the
native kernel.
