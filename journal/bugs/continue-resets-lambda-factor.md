# One step after a continuation trained at the initial rate

Case `continue_resets_lambda_factor`, found by an independent test of training.

**Symptom.** A `LambdaLR` read a factor that the Task had lowered, and got its initial value.

**Cause.** The new scheduler advanced before the attributes were restored.

**Fix.** Its last step follows the restore, unless its functions change attributes or the Task has added a group.
Advancing it wholly after the restore was rejected: a function that counts its calls would count them twice.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** None.
