# The layout probe used invalid activations

Case `layout_probe_invalid_activations`, found by an independent check of [random outputs](random-flattened-output-loss.md).

**Symptom.** A time-major model with a mask channel had no validation result. One with a square root reported 2.985 instead of 0.325.

**Cause.** The probe added Gaussian noise to the activations, so the model raised or returned NaN.

**Fix.** Shapes come from the first pass alone. The second uses another real row, and only for flattened outputs.
Until two rows differ, two copies of one row decide the layout, and those batches are revised afterwards.

**Test.** `test_layout_is_found_with_real_activations_only` in tests/replica/trainer/test_output_shapes.py.

**Cost.** None.
