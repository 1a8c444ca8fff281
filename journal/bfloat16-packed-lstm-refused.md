# A packed LSTM under autocast is refused

Case `bfloat16_packed_lstm_refused`, found by an independent check of the client model's checks.

**Symptom.** The model is refused as mixing samples. It trains in float32.

**Cause.** Probably the check's tolerance of 1e-3, which is below the rounding of bfloat16.

**Fix.** None has been tried. The model's own autocast is invisible to the check, and a wider tolerance for all models
would accept weak mixing.

**Test.** `test_rounding_that_depends_on_the_batch_is_no_mixing` in tests/training/test_output_shapes.py, as an expected failure.

**Cost.** None.
