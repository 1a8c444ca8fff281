# The input's batch size was refused after the cut

Case `batch_size_after_cut_refused`, found by an independent test of Tasks.

**Symptom.** `split_model` took `features.view(images.size(0), -1)` for a skip connection.

**Cause.** Reading the shape raised before its first element was selected.

**Fix.** The shape is itself a value from before the cut, so only a use of another element raises.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** None.
