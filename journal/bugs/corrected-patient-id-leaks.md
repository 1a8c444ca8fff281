# A corrected patient id let a trained patient into validation

Case `corrected_patient_id_leaks_into_validation`, found by an independent test of validation.

**Symptom.** Six images trained with a blank patient. After the clinic filled in the ids, the other six images of these patients were validated.

**Cause.** A history took trained groups only from the training rows. The corrected images had moved to validation. An admission was also never withdrawn.

**Fix.** A group is trained from the first generation that had any of its present members, in either dataset. Each listing withdraws the later admissions of
such a group, and stores it. An evaluation lists both datasets again if a validation sample has a group that the last listing lacked.

**Failed attempt.** A digest of all validation groups also made a removed row call `load_dataset`. The history has a hash for each row instead.

**Test.** `test_corrected_patient_id_excludes_the_other_samples_of_its_patient` in tests/client/test_evaluation_splits.py.

**Cost.** 8 bytes for each grouped validation sample in each stored history, and one sort of the groups for each listing. Not measured.
For a correction of only the training rows, see corrected-training-patient-is-ignored.md.
