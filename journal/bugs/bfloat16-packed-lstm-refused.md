# A packed LSTM under autocast is refused

Case `bfloat16_packed_lstm_refused`, found by an independent check of the client model's checks.

**Symptom.** The model is refused as mixing samples. It trains in float32.

**Cause.** Probably the check's tolerance of 1e-3, which is below the rounding of bfloat16.

**Fix.** None. The model's own autocast is invisible to the check, and a wider tolerance for all models would accept weak mixing.

**Failed attempt.** A prototype repeated the passes under a dispatch mode that computes every bfloat16 operation in float32. Over 20 seeds, packed
LSTMs and GRUs then differed by about 1e-7, and weak mixing kept its size. But the model sees the float32 tensors, so the check runs other code than training:
a layer that mixes only in a branch for bfloat16 fell from at least 0.09 to 1e-7, and would be accepted. Those LSTMs and GRUs (2 layers of 128) differed
by exactly 0 without the mode, so they do not confirm the cause either.

**Untried.** Computing in float32 while the tensors still report bfloat16.

**Test.** `test_rounding_that_depends_on_the_batch_is_no_mixing` in tests/replica/trainer/test_output_shapes.py, as an expected failure.

**Cost.** None.
