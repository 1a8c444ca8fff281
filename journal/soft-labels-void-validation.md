# Soft training labels left a run without metrics

Case `soft_labels_void_validation`, found by an independent test of Tasks.

**Symptom.** With soft labels in training and class indices in validation, the run finished, and its result had no
samples and no error.

**Cause.** A run had one layout of labels, and every client's validation reply differed from it.

**Fix.** The trainer decodes each client's validation labels with their own type. Once all clients have replied, the type of most
clients is pooled, so the order of the replies does not matter. Any other client is named, and counts as failed. The check before
the first step has only training labels, so it tolerates a metric's `RuntimeError` if they may be soft. A result without samples records a client's error.

**Test.** The `label_type` tests in tests/coordinator/test_evaluation.py and tests/training/test_evaluator.py, and
`test_metric_may_need_class_indices_*` in tests/training/test_validation_check.py.

**Cost.** A deviating client is named at the end of the evaluation, and `gpsl client --check` prints only a note. With floating-point
label vectors, a metric's `RuntimeError` is a warning until the first evaluation. The training labels still determine the size of a reply,
so labels that add more than 1 MiB to one exceed its frame limit.
