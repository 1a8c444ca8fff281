# A first validation file held trained rows

`late_validation_file_leaks`, found by an independent test of validation. 40 rows that moved from `labels.csv` to a new
`validation.csv` were validated on.

**Cause.** The training keys were stored only beside a validation set.

**Fix.** They are stored whenever the Task defines `load_validation_dataset`. See also
[split-dataset-moves-samples.md](split-dataset-moves-samples.md).

**Test.** tests/client/test_sample_identity.py. **Cost.** One file for each client and run.
