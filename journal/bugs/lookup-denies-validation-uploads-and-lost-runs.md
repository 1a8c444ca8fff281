# The lookup denied uploaded validation images, and omitted a deleted run

Found by a model-run trial as a user, and by the independent history check.

**Symptom.** For a validation image whose activations had been uploaded, `gpsl audit --sample-id` gave the answer for an unknown id. With the newest run's records deleted, it omitted that run and exited with 0.
It also denied uses after a restore, until the client had connected, and for good if the backup lacked only a window's last substitutes.

**Cause.** The lookup took the absence of a record for the absence of a use. Validation had no records, and only a later file could show that an earlier one was missing.

**Fix.** Each kind of loss now has evidence that is kept elsewhere.

| Loss | Evidence |
| --- | --- |
| None: the sample was validated | `validated-NNNNNN` files, with indices into a saved list, so that the records still hold no id |
| A run, the last file, or the end of a file | An index in the state directory, with each file's size |
| The whole state directory is from a backup | The ctime of an empty file, which no copy keeps |
| Later revisions of a window | The ledger counts each client's used rows, and tells it in each session. |

A denial names the last commit that the client saw, which also covers a restored disk image. Incomplete evidence gives exit code 3, also if a use was found, because 1 means "not used" to a script.
The first version also gave 3 for a found use after a replaced host, which would have lasted for good and failed the case `replaced_host_loses_sample_list`. Such a lookup names the loss, and exits with 0.

**Rejected.** Inode numbers do not show a restore, because ext4 reuses them. A hard link in the index would keep deleted records on disk.

**Cost.** One unsynced write of 8 bytes for each record, and one synced record for each validation sample and process. Snapshot format 9.

**Open.** The ledger has no validation samples, so it cannot tell a restored client that it lacks some.

**Test.** tests/audit/test_lookup_evidence.py.
