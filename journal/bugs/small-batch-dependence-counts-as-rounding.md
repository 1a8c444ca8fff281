# A small dependence on the other samples counted as rounding

Case `small_batch_dependence`. Found by reviews of the journal and the manual.

**Symptom.** An output that subtracts 1% of the batch's mean kept its per-batch values.

**Cause.** One tolerance, 1/16 of the distance between samples, covered bfloat16, GPUs and other batch sizes.

**Fix.** None. The bug is open, as in 0.5.0.

**Failed attempt.** In float32 on a CPU, a row that kept its index and its batch size had a tolerance of 1/4096. An independent test ran a packed LSTM under the model's own autocast, before a float32 layer (`own_autocast_loses_sample_results`).
Its rounding counted as a dependence, so the run had no per-sample results, and a large evaluation could fail. The outputs do not show the precision of the earlier layers, so the tolerance was removed.

**Test.** `test_small_dependence_on_the_batch_is_no_rounding` is an expected failure. `test_bfloat16_rounding_before_a_float32_layer_needs_no_single_pass` covers the false alarm.
