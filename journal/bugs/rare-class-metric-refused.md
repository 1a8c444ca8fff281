# A metric was refused if the first batch lacked a rare class

Case `rare_class_metric_refused`, found by an independent test of Tasks, on real processes.

**Symptom.** Depending on the seed, the run paused at step 0 with a `KeyError` from a dict by class, or an error from `torch.stack([])`.

**Cause.** [The check](top-k-metric-refused.md) tolerated no `KeyError`, and recognized an empty tensor but not an empty list.

**Fix.** It tolerates an empty list of operands, and a `KeyError` whose key is a number, also as text.

**Rejected.** Tolerating every `KeyError`: a misspelled name of an output would fail every evaluation of a run.
So a dict by class name is still refused if it lacks a key. Read it with `get`.

**Test.** The `absent_class_*` and `wrong_key` cases in tests/replica/trainer/test_validation_check.py.

**Cost.** A metric that always reads a wrong numeric key fails only at the first evaluation.
