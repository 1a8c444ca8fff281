# Evaluations ignored a corrected patient of a trained image

Cases `evaluation_ignores_corrected_training_patient` and `stored_validation_ignores_corrected_patients`, found by an independent test of the clients.

**Symptom.** A clinic corrected `patient_id` of 5 trained images to patients of the validation side. Until the next inventory, evaluations included those
patients' 15 images if the Task had two labels files, stored its validation side in `load_dataset`, or ran with a row store.

**Cause.** An evaluation compared only the validation dataset's groups with the last listing. The recheck of an upload compared only labels and files.

**Fix.** A `LabelsFile` has a digest of its loaded paths with their present patients. The split history stores the digests of the training files, and an
evaluation lists both datasets again if one is new. An upload stores those of both datasets' files, and is withdrawn if one is new.
After a correction, validation first repeats `load_dataset` once. The open epochs keep their datasets.

**Test.** The first three tests of tests/client/test_patient_changes.py.

**Cost.** One hash of the paths and patients for each listing. After a correction: one validation upload, and a `load_dataset` call for each evaluation
until the next inventory. An added or removed row has that cost only once the client has loaded the file again, as after a restart.
If the file is invalid at that call, training waits for a valid one, as after a restart.

**Open.** A correction of only a training sample's DICOM header, or of a Task's own groups, applies from the next inventory. No file version shows it.
