# Validation appended to a global list of optimizers

Case `validation_extends_optimizer_registry`, found by an independent check of the trainer's fixes.

**Symptom.** The run paused after its first evaluation.

**Cause.** Validation calls the builders, and only its changes to plain data were undone.

**Fix.** The items of global lists, dicts and sets of up to 1000 objects are restored too.

**Test.** tests/training/test_common_recipes.py.

**Cost.** A shallow copy of each for every evaluation request.
