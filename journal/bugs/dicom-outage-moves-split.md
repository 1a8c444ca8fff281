# A load during a DICOM outage moved samples between the sides of a split

Cases `restart_in_dicom_outage_drops_healthy_samples` and `start_in_dicom_outage_trains_validation_patients`, found by an independent test of the clients.

**Symptom.** A client restarted in an epoch while one subdirectory was unavailable. After the outage, it dropped a tenth of that directory's samples.

**Cause.** A file that the process has never read has no patient, so `split_dataset` hashes its path. The dataset then lacked committed samples.
Those were too few for a burst, so nothing discarded it.

**Fix.** An epoch remembers the files whose header no load has obtained. That includes an empty or truncated file, which the first fix missed
(`restart_with_empty_dicom_files_drops_healthy_samples`). Before the client reports a missing row outside a burst, it tries their headers.
If one names a patient, it discards the dataset, and the request is repeated. The set only shrinks during a run, so a deleted file causes no load.

**Test.** `test_restart_without_some_dicom_files_loads_again_only_when_they_are_restored` in tests/client/test_patient_changes.py.

**Cost.** One `stat` of each such file for a request with a missing row. One reconnection and one load for each open epoch after the outage.

**Open.** An inventory during such an outage commits the split by path. That epoch trains on some validation patients, which all later evaluations skip,
and omits some training images. A delay of the inventory was considered and not tried: the client cannot tell an outage from deleted files, and does not
know how much of the leader's timeout remains, so a delay could make a healthy client depart. tests/known_issues/test_patient_limits.py shows it.
