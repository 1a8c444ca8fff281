# Left padding hides a flattened output's layout

Case `left_padded_flattened_output_loss`, found by an independent check of recent fixes, on real processes.

**Symptom.** A time-major GRU with 10 of 16 tokens padded validates at an accuracy of 0.255 instead of 1.0.

**Cause.** `_is_flattened_time_major` compares only the first rows of each candidate layout's first sample, which are equal here. The change to real probe rows exposed it.

**Fix.** None has been tried.

**Test.** `test_flattened_layout_is_found_after_left_padding` in tests/training/test_output_shapes.py, as an expected failure.

**Cost.** None.
