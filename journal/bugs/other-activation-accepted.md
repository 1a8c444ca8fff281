# A client with another activation function was admitted

Case `other_activation_accepted`, found by an independent check of the fixes.

**Symptom.** A client trained with ReLU where the others had GELU.

**Cause.** [The comparison](other-client-model-accepted.md) skipped attributes that are functions.

**Fix.** It compares their names.

**Test.** tests/model/test_task_code.py.

**Cost.** None.
