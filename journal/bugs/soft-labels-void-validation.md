# Soft training labels left a run without metrics

Case `soft_labels_void_validation`, found by an independent test of Tasks.

**Symptom.** With soft labels in training and class indices in validation, the run finished, and its result had no
samples and no error.

**Cause.** A run had one layout of labels, and every client's validation reply differed from it.

**Fix.** If the training labels are floating-point vectors, validation labels may be int64 class indices. Once all clients have replied,
one type is pooled: that of the training labels if any client has it. Any other client is named, and counts as failed. The check before
the first step tolerates a metric's `RuntimeError` only if the labels are distributions and the metric works on their argmax.
A result without samples records a client's error.

**Failed attempt.** Accepting any type, and pooling that of most clients. An independent check found three regressions:
`broadcast_labels_change_loss` (`mse_loss` broadcast [N] against [N, 1]), `unusable_label_type_wins` (two clients with float64
displaced the one with int64) and `multilabel_metric_error_accepted` (a metric that always raises passed the check).

**Test.** The `label_type` tests in tests/replica/coordinator/test_evaluation.py and tests/replica/trainer/test_evaluator.py, and
`test_metric_may_need_class_indices_*` and `test_metric_that_always_raises_*` in tests/replica/trainer/test_validation_check.py.

**Cost.** A client with class indices among clients with soft labels is named only at the end of the evaluation.
