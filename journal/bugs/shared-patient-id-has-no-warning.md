# A PatientID that all files of a part share was ignored

Cases `patient_directories_leak_without_warning` and `patient_directories_leak`, found by an independent test of patient recognition.

**Symptom.** With an `ImageDataset` for each patient of at least 50 files, the split divided the patients, and the log had no warning.

**Cause.** The value counted as a placeholder, and the warning required a remaining patient.

**Fix.** One part alone does not distinguish a patient from an anonymizer's constant, so `split_dataset` decides: if at least 3 parts each have a single value of their own, those are patients.
A value of over half of the parts, or a word such as `ANONYMOUS`, stays a placeholder, and is logged.

**Rejected.** The same rule for every `ConcatDataset`: sites with a constant in both their training and their validation directory would lose all validation images.

**Limit.** One or two such parts are still divided, with the warning, and a third one moves their images.

**Test.** tests/data/test_patients.py.

**Cost.** Three exports with a constant each count as three patients, as they do in one labels file. Each load checks the files of such parts once more.
