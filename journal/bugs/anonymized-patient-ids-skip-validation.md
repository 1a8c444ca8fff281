# The status did not name PatientID as the cause of skipped samples

Case `anonymized_patient_ids_empty_validation_set`, found by an independent test of patient recognition.

**Symptom.** Two exports that both began at `ANON001` lost all 120 validation images in the upgrade, and the status did not mention DICOM.

**Cause.** Equal values of PatientID count as one patient.

**Fix.** The status names PatientID, and the manual gives the remedy, a `patient_id` column. The skipping itself is open: the values do not show whether the patients differ.

**Test.** The case, in tests/known_issues/cases/validation, shows the open part.

**Cost.** None.

**Why the rest cannot be fixed.** A clinic that anonymizes once and then divides the images at random has the same files as one that anonymizes two exports of different patients.
Validating on them is wrong for the first. So the client skips them and says why.
