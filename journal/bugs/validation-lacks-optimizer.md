# Validation failed if the loss read the optimizer

Case `validation_lacks_optimizer`, found by an independent test of training.

**Symptom.** An `AttributeError` before step 1.

**Cause.** The evaluator's Task had built only the models.

**Fix.** It builds the optimizers and schedulers too, with the committed rates.

**Test.** tests/training/test_common_recipes.py.

**Cost.** One call of each builder in each evaluation.
