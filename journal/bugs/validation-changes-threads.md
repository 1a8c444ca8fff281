# A validation changed the trainer's thread count

Case `validation_changes_threads`, found by an independent test of validation.

**Symptom.** A failover changed the weights by 1e-7.

**Cause.** The evaluator constructed a Task, which set the count, after it had set the run's.

**Fix.** It restores the count after it has built its Task and models.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
