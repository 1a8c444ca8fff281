# Larger validation labels exceeded the frame limit

Case `large_validation_labels_exceed_frame`, a known limit of [class indices in validation](soft-labels-void-validation.md).

**Symptom.** An evaluation failed if the validation labels added more than 1 MiB to a reply, as int64 masks do beside float16 masks of 2 classes.

**Cause.** The training labels set the gateway's limit for the reply.

**Fix.** The largest accepted label type sets it. The request states the size of such a row. A client with larger rows sends only
its layout, which the coordinator refuses by name.

**Test.** `test_reply_with_larger_validation_labels_fits_the_frame_limit` and `test_layout_without_rows_from_a_client_is_refused_by_name` in tests/replica/coordinator/test_evaluation.py, and
`test_validation_rows_above_the_limit_send_only_their_layout` in tests/client/test_worker.py.

**Cost.** `ValidationRequest` has a new field, `max_row_bytes`.
