# A small dependence on the other samples counted as rounding

Case `small_batch_dependence`. Found by reviews of the journal and the manual.

**Symptom.** An output that subtracts 1% of the batch's mean kept its per-batch values.

**Cause.** One tolerance, 1/16 of the distance between samples, covered bfloat16, GPUs and other batch sizes.

**Fix.** A row that keeps its index and its batch size keeps nearly all its rounding. In float32 on a CPU, its tolerance is now 1/4096.

**Limit.** GPUs, bfloat16 and a dependence on the batch size keep 1/16, because a false alarm fails a large evaluation. The last is an expected failure of the test.

**Test.** `test_small_dependence_on_the_batch_is_no_rounding`, and `test_rounding_of_a_packed_lstm_needs_no_single_pass` against false alarms.

**Cost.** Such outputs now need the single pass, and have no per-sample results. So may a packed or routed layer under the model's own autocast, if a float32 layer follows.
