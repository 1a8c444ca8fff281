# A metric name that is not Unicode ended the replica

Case `surrogate_metric_name_ends_replica`, found by an independent test of validation.

**Symptom.** The trainer exited at each final evaluation.

**Cause.** MessagePack cannot encode the surrogates of a file name in another encoding. An exception's text had the same
fault.

**Fix.** Both are escaped where they leave the Task.

**Test.** tests/model/test_surrogates.py.

**Cost.** None.
