# A time-major output had no validation

Case `time_major_output_voids_validation`, found by an independent test of Tasks.

**Symptom.** A model for `ctc_loss` trained, but each evaluation failed in `torch.cat`.

**Cause.** The batches were always concatenated along dimension 0.

**Fix.** A pass with another number of rows shows which dimension has them.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** One pass of 2 rows in each evaluation, if an inner dimension equals the batch size.
