# A flattened time-major output had a wrong validation loss

Case `flattened_time_major_loss`, found by an independent check of validation.

**Symptom.** A model that returned `(T * B, C)` rows in time-major order reported 4.47 instead of 0.050.

**Cause.** The batches were concatenated along dimension 0, so outputs met other samples' labels.

**Fix.** A pass on copies of the first sample shows whether its rows are strided. If so, the batches are joined for each time
step. [Random outputs](random-flattened-output-loss.md) needed another comparison.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** One pass of 2 samples in each evaluation of a flattened output.
