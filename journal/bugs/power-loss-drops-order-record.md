# A power loss made a client without ids refuse corrected data

A lead of the independent history check, reproduced in a test that deletes the unsynced files.

**Symptom.** After a power loss and a correction of one unused sample, a client without sample ids refused the rest of its epoch. No sample was used twice.

**Cause.** Neither the order record in `sample-orders` nor the name of the empty use log was synced. Without either, the client distrusts its log, and continues only with unchanged inputs.

**Fix.** Both are synced, with their directories. The snapshot and the log's copy stay unsynced, since they only repair a stale or corrupt log.

**Test.** `test_power_loss_keeps_the_use_log_of_data_without_ids` in tests/client/test_record_files.py. It was not run on real processes.

**Cost.** Up to 8 syncs for each inventory of a dataset without ids, and 4 for a `ConcatDataset`.
