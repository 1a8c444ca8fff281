# Random flattened outputs met other samples' labels

Case `random_flattened_output_loss`, found by an independent check of [flattened outputs](flattened-time-major-loss.md).

**Symptom.** Monte Carlo dropout on `features.repeat(8, 1)` gave a validation loss of 3.758 instead of 0.553.

**Cause.** The search for the rows' layout compared two passes with different random numbers.

**Fix.** Both passes have the same size, random numbers and first sample. The rows that stay equal are that sample's.

**Test.** The `noisy flat time-major` recipe in tests/replica/trainer/test_output_shapes.py.

**Cost.** One more pass in an evaluation of a model with such outputs.
