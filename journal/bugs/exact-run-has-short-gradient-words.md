# An exact run in bfloat16 rounded its small weight gradients

A lead from a test of the gradient sums, reproduced with `encode_sum`.

**Symptom.** A client half that returns bfloat16, with `activation_dtype = "bfloat16"`, reported `is_exact`. A gradient at 1e-8 of its tensor's largest was wrong by 12% for one client, and by more for a sum. Adam gives such a column a full step.

**Cause.** Every `activation_dtype` but float32 had 32-bit words. Their unit is common to a tensor, whereas bfloat16 rounds each value by its own size.

**Fix.** A run whose activations and their gradients cross the cut without rounding has 64-bit words. A run in progress commits new units once.

**Open.** A run that rounds its activations keeps 32-bit words, and reports that it is approximate. 64 bits would double the gradient upload of the settings that exist to save traffic.

**Test.** `test_small_column_of_a_gradient_keeps_the_precision_of_bfloat16` in tests/protocol/test_fixed_point.py.

**Cost.** Such a run uploads 8 instead of 4 bytes for each client-side parameter.
