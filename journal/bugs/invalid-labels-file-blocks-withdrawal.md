# An invalid labels file stopped all withdrawals

Case `invalid_labels_file_blocks_withdrawal`, found by an independent test of the clients.

**Symptom.** With a row store, a clinic deleted 3 images, and its new CSV had one invalid cell. The images trained in each later epoch. Uploads of loaded epochs failed too.

**Cause.** Each change of the selected epoch repeats `load_dataset`, which raised although the dataset was in memory. The recheck took that for an outage.

**Fix.** If the repeated load fails while one of the epoch's labels files is missing or invalid, the epoch keeps its dataset, as after a rejected load. The client restores the Task's
variables, and raises the load's error if a probe differs.

**Not built.** Giving the load the last valid table: it would disagree with the Task's own reads of the file ([why](repeated-load-guesses-alignment.md)).

**Limit.** A restarted client has no dataset to keep, so it compares nothing until the file is repaired. `gpsl status` names an invalid file only once a request fails.

**Cost.** None with a valid file. **Test.** tests/client/test_invalid_labels_file.py. The simulation has no datasets.
