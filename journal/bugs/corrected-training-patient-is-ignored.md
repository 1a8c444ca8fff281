# Evaluations ignored a corrected patient of a trained image

Cases `evaluation_ignores_corrected_training_patient` and `stored_validation_ignores_corrected_patients`, found by an independent test of the clients.

**Symptom.** A clinic corrected `patient_id` of 5 trained images to patients of the validation side. Until the next inventory, evaluations included those
patients' 15 images if the Task had two labels files, stored its validation side in `load_dataset`, or ran with a row store.

**Cause.** An evaluation compared only the validation dataset's groups with the last listing. The recheck of an upload compared only labels and files.

**Fix.** A `LabelsFile` tracks the present patient of each loaded path, and the split history stores a digest of them. If the digest is new, an evaluation
applies the corrections to the datasets in memory, and skips the validation rows whose patient has a trained sample (client/validation/corrected_patients.py).
An upload stores a hash of the path and the patient of each row of a validation patient, in the files of both datasets. A new hash withdraws it.

**Failed attempt.** The first fix repeated `load_dataset` after any new digest. An independent test found three regressions and a gap:
an invalid file then stalled training (`evaluation_with_invalid_labels_file_stalls_training`), the call redrew a stored `random_split`
(`evaluation_redraws_stored_random_split`), an added row and a restart withdrew the upload (`added_training_row_withdraws_stored_validation`), and a
training file that first loaded after the validation dataset was never compared (`restart_with_invalid_labels_file_hides_corrected_patients`).

**Wrappers.** An independent test found that a wrapper which selects rows (`selecting_wrapper_misses_corrected_patients`), or a wrapped part beside a plain one
(`wrapped_part_misses_corrected_patients`), hid its labels file. A row of such a wrapper now takes a correction if both its id and its group equal the path and the
loaded patient. That costs one more pass over the ids and groups, only after a correction. Two files with the same path and patient share the correction.
Recursion into each part in `list_keys_of_groups` was rejected: it would hash all groups below each `Subset` at every listing.

**Test.** tests/client/test_patient_changes.py.

**Cost.** One hash of the paths and patients for each listing and upload, and 9 stored bytes for each image of a validation patient. The last training dataset
with a labels file stays in memory. After a change of the file, each evaluation lists the ids and groups of the training dataset until the next inventory.
A correction, or a loaded new row, that gives a validation patient another image costs one validation upload. None of this is measured.

**Open.** A correction of only a training sample's DICOM header, or of a Task's own groups, applies from the next inventory. No file version shows it.
So does a corrected `patient_id` if the groups are derived from the patients, if `sample_ids` are both filtered and rewritten, or if one of the wrappers above
omits or rewrites ids or groups: no exact key then relates a row to the file. tests/known_issues/test_patient_limits.py shows these and the next case.

Beside an unwrapped part, a wrapper without `sample_groups` hides even uncorrected patients, because `list_keys_of_groups` returns the result of `find_groups`.

In `corrected_label_hides_corrected_patients`, a corrected label repeats `load_dataset`, whose new split lacks the trained images, while the Task keeps its former
validation side. The Task's own ids do not apply to the base dataset. An attempt that kept the dataset from before the repeated load passed the case, but was
not adopted: `get_sample_ids` may read attributes of the later load, which would skip the wrong patients, and another dataset would stay in memory.
