# Soft training labels left a run without metrics

Case `soft_labels_void_validation`, found by an independent test of Tasks.

**Symptom.** With soft labels in training and class indices in validation, the run finished, and its result had no
samples and no error.

**Cause.** A run has one layout of labels, and every client's validation reply differed from it.

**Fix.** Partial, so the case still fails: a result without samples now records a client's error, which `run wait`, the
status and the summary show. A second layout for validation was not attempted.

**Test.** `test_result_without_samples_names_a_cause`, and an `xfail` test beside it, in tests/coordinator/test_evaluation.py.

**Cost.** None.
