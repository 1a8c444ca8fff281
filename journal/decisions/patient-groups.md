# A split keeps each patient on one side

**Problem.** `split_dataset` hashed each image's id. With four images for each patient, 798 of 802 validation images had a patient in training.

| Option | Result |
| --- | --- |
| Shuffle the patients, as scikit-learn's `GroupShuffleSplit` does | An exact fraction, but one new patient redraws the split. |
| **Hash the patient** | Chosen. A patient's side never changes, and later images follow it. The fraction holds only on average. |
| Read DICOM's PatientID | Construction would open up to 400,000 files in each epoch, where it reads one. PNG files have no such tag. |
| Only an explicit `patient_column` | It changes no existing split, but leaves the default wrong for ChestX-ray14 (`Patient ID`) and MIMIC-CXR (`subject_id`). |
| **Recognize the usual column names** | Chosen. An unfinished run of 0.4.0 with such a file needs an upgrade step. |

Recognizing the column has a trap: an anonymized export has one value for all rows, so a hash would put a whole clinic into validation, one time
in five at a fraction of 0.2. A list of placeholder words would never be complete. A value on at least 50 images and over half of a file is unknown instead.
An unknown patient is split by the image's id, with a warning; refusing it would break Tasks that do not split at all. An explicit column refuses it.

Spreadsheets turn `007` into `7`, and pandas turns `7` into `7.0` once a column has a blank. Either would move patients across the split, so groups are
normalized. That can only merge two patients, which leaks nothing.

The patient column is the only one before which a row may end. Otherwise a file with short rows, which 0.4.0 read, would have become an error.

**Test.** `test_patient_stays_on_one_side_through_changes_of_the_data`: 10 of 10 seeds fail on 0.4.0.
