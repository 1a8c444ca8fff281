# `compare` omitted the samples on which two models differed

Case `compare_omits_samples_with_other_predictions`, found by an independent test of the fix for corrected labels. No release has the bug.

**Symptom.** With a `select_metric_inputs` that returns intersections and unions, 310 of 400 samples were omitted "because their labels differ", and the interval excluded the true difference.

**Cause.** The second argument of `compute_metrics` was taken for the labels.

**Fix.** The per-sample results (format 2) have a digest of each label as the client sent it, and `compare` uses only those.

**Test.** `test_selected_predictions_do_not_count_as_labels` in tests/planning/test_comparison.py.

**Cost.** 8 bytes and one hash for each sample; not measured. Results of format 1 have no digests, so a note says that their labels are not compared. `compare` of 0.5.0 refuses format 2.
