# The validation loss had the last batch's auxiliary term

Case `validation_stale_auxiliary_loss`, found by an independent test of validation.

**Symptom.** The pooled loss was 1.11 instead of 0.84.

**Cause.** All forward passes ran before `compute_loss`, which read a term that the last one had stored.

**Fix.** Each batch's loss is computed directly after its pass. If the first one cannot be reproduced at the end, their
weighted mean is the result. Using that mean always was rejected: class weights cancel within a client that has one
class.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** One more call of `compute_loss` for each batch.
