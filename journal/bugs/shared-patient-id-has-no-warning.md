# A PatientID that all files share was ignored without a warning

Case `patient_directories_leak_without_warning`, found by an independent test of patient recognition.

**Symptom.** With an `ImageDataset` for each patient of at least 50 files, the split divided the patients, and the log had no warning.

**Cause.** The value counted as a placeholder, and the warning required a remaining patient.

**Fix.** The warning is logged, and names `groups` as the remedy. The leak itself is open, as the case `patient_directories_leak`: one part alone does not distinguish a patient from an anonymizer's constant.

**Test.** tests/data/test_patients.py.

**Cost.** None.
