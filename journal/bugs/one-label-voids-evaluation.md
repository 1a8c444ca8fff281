# One invalid label removed all clients' metrics

Case `one_label_voids_evaluation`, found by an independent test of validation.

**Symptom.** The evaluation failed as a whole and named nobody.

**Cause.** The pooled metrics had no handler.

**Fix.** If they raise, a bisection finds the clients whose rows cause it, and the result lists them as missing. With
early stopping the run pauses, because the result would be partial.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
