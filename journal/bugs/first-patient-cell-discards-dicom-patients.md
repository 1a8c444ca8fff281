# One patient cell discarded every DICOM patient

Case `first_patient_cell_discards_dicom_patients`, found by an independent test of patient recognition.

**Symptom.** One filled cell in a blank `mrn` column moved 62 of 76 validation images to training, and the rest were validated although their patients had trained.

**Cause.** PatientID was the source only while no cell of the file named a patient.

**Fix.** Each row without a patient in its cell has that of its DICOM file.

**Test.** tests/data/test_patients.py.

**Cost.** The headers of such rows are read. Not measured.
