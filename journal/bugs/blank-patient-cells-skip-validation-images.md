# An anonymizer's constant became the patient of the blank cells

Case: `blank_patient_cells_skip_validation_images`. Found by an independent test of the recognition of patients by row, which had caused it.

**Cause.** A PatientID's share was taken among the rows without a patient cell, which can be too few.

**Fix.** It is taken among all rows.

**Cost.** One blank cell in a DICOM set makes the client read every header. Not measured.

**Test.** `test_placeholder_of_the_headers_is_recognized_among_all_rows` in tests/data/test_patients.py.
