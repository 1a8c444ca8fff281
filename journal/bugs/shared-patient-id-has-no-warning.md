# A PatientID that all files of a part share was ignored

Cases `patient_directories_leak_without_warning` and `patient_directories_leak`, found by an independent test of patient recognition.

**Symptom.** With an `ImageDataset` for each patient of at least 50 files, the split divided the patients, and the log had no warning.

**Cause.** The value counted as a placeholder, and the warning required a remaining patient.

**Fix.** The warning is logged, and names `groups` as the remedy. The leak itself is open, as the case `patient_directories_leak`: the files equal those of exports with an anonymizer's constant each.

**Failed attempt.** `split_dataset` took the values for patients if at least 3 parts each had their own. An independent test added a third anonymized export, which moved all validation images to training without a warning (`exports_with_constant_patients_lose_validation`).
Any other threshold moves samples at some growth too, so the rule was removed. `split_dataset` now also warns if its validation side is empty.

**Test.** tests/data/test_patients.py.

**Cost.** None.
