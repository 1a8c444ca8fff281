# Validation concatenated a parameter that the server half returns

Case `validation_concatenates_parameters`, found by an independent test of training.

**Symptom.** The validation loss was several times the true one.

**Cause.** Every output counted as rows.

**Fix.** For a model with several outputs, one more pass with another row count shows which keep their length. The loss
is then the mean of the batches' losses, and the metrics get the first batch's value of such an output. Comparing its
length with the batch's would fail when they are equal.

**Test.** tests/training/test_common_recipes.py.

**Cost.** One small pass in each evaluation.
