# Three ordinary forms of patient ids were not recognized

Case `unrecognized_patients_leak_into_validation`, found by an independent test of validation.

**Symptom.** Most validated images belonged to trained patients, without a warning, if the column was named `Patient Number`, if a spreadsheet had rounded
some ids, or if only the DICOM files had them. A header with a `# ` prefix also hid its first column.

**Cause.** `ImageDataset` knew four column names, took `1.23457E+11` for an id, and read no PatientID.

**Fix.** A pattern recognizes the column, without punctuation. Without one, PatientID is read, and without that, a similar column is named in a warning. A rounded id is refused.

A run that 0.5.0 began [keeps its split](split-depends-on-other-rows.md), but its evaluations skip the patients that are now recognized. It only warns of rounded ids.

**Rejected.** Putting a file without a readable header on neither side: an outage of one directory would have removed its images from an epoch without a record.
Such a file keeps the patient that the process last read, and is otherwise split alone. That can cost validation samples, and leaks none.

**Test.** tests/data/test_patients.py.

**Cost.** Without a patient column, each process reads the start of each DICOM file once, and each later load takes one `stat` for each file. On 20,000 small cached files and a busy host, that took 0.57 ms and 0.025 ms for each file.
One thread needs a third of that first time, but 8 overlap the latency of slow storage.
