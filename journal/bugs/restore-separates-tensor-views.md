# A restore separated a tensor from its views

Case `restore_separates_tensor_views`, found by an independent test of training.

**Symptom.** Updates of the rows no longer reached the tensor.

**Cause.** The restore gave it a new storage.

**Fix.** It copies into the storage, and restores containers last, so a list of views is then equal and stays. Views
that a step creates need [a record](scheduler-helper-loses-data.md).

**Test.** tests/training/test_common_recipes.py.

**Cost.** None.
