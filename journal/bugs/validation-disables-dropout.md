# A validation turned a shared dropout layer off

Case `validation_disables_dropout`, found by an independent test of validation.

**Symptom.** The weights depended on when the first validation began.

**Cause.** `eval()` also reached a layer without tensors that the trained model shared.

**Fix.** Shared layers are in evaluation mode only during the evaluator's own passes.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
