# Stored validation rows kept corrected labels

Case `stored_validation_keeps_corrected_labels`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** With a Task that maps its labels, the final evaluation had only obsolete labels.

**Cause.** Only training datasets were loaded again.

**Fix.** A correction in a labels file of the validation dataset withdraws its upload, and the next upload loads the dataset again.

**Cost.** Not measured. If training and validation share a file, a corrected training label also repeats the upload.

**Test.** `test_corrected_label_withdraws_the_upload_of_a_task_that_maps_labels` in tests/client/test_validation_recheck.py.
