# An invalid labels file stopped all withdrawals

Case `invalid_labels_file_blocks_withdrawal`, found by an independent test of the clients.

**Symptom.** With a row store, a clinic deleted 3 images, and its new CSV had one invalid cell. The images trained in each later epoch. Uploads of loaded epochs failed too.

**Cause.** Each change of the selected epoch repeats `load_dataset`, which raised although the dataset was in memory. The recheck took that for an outage.

**Fix.** The epoch keeps its dataset, as after a rejected load, if the repeated load raises a `ConfigurationError`, one of its labels files is invalid, none is missing, none has a pending correction, and the dataset
has only `ImageDataset`, `Subset` and `ConcatDataset` objects, without subclasses. The client restores the Task's variables, and raises the load's error if a probe differs.

**Failed attempt.** The first fix kept any dataset whose probes were unchanged, also with a missing file. An independent test found two cases in which it dropped healthy samples.
In `failed_load_drops_healthy_samples`, the load left an SQLite table half filled, and the probes ignored the rows that had become unreadable.
In `part_outage_withdraws_stored_rows`, one `ConcatDataset` part was unmounted with its CSV, and the recheck took its images for deleted.

**Not built.** Giving the load the last valid table: it would disagree with the Task's own reads of the file ([why](repeated-load-guesses-alignment.md)).

**Open.** Any other failed load is an outage, so the client compares nothing until the file is repaired. Three xfail tests show a missing file, a subclass and a wrapper.
A restarted client has no dataset to keep. Only the probes check a `transform`, and what a load changes before its `ImageDataset` raises.
`gpsl status` names an invalid file only once a request fails.

**Cost.** None with a valid file. **Test.** tests/client/test_invalid_labels_file.py. The simulation has no datasets.

**Another regression.** An independent test of the narrowed fix found `invalid_part_trains_former_labels_of_other_part`: while one part's CSV was invalid, a corrected part trained its former labels.
An epoch with a pending correction now waits for the repair, and meanwhile withdraws nothing. The test is `test_invalid_part_lets_no_other_part_train_its_former_labels`.
