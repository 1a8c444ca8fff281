# Stored validation rows were never rechecked

Found by an independent review of the journal and the manual, which listed it as a limit. With `max_prefetch_bytes`, an evaluation used a deleted validation
file or a label from before its correction, until the client had uploaded its next epoch. In a run's last epoch, that was the final result.

**Cause.** Rechecks covered only training rows.

**Fix.** The client keeps a checksum of each chunk of a validation upload, and `RowProgress` names the complete uploads. One changed chunk withdraws them all with a
ledger entry, and the client uploads again. Replies have fixed offsets, so a part cannot be replaced alone. A client of 0.5.0 ignores the added item, and still needs its upgrade.

| Option | Result |
| --- | --- |
| One checksum in the ledger | Not built: without `get_sample_versions`, a second load of every sample would precede each upload. |
| Checksums in memory | Not built: each restart would withdraw the rows, and a clinic with off hours restarts daily. |
| The [unreleased](../decisions/unreleased-speed-work.md) version | It missed a restored sample of a dataset without versions, began at the first chunk after each restart, and shared its time with the training rows. All three are changed. |

**Cost.** Not measured. At most another tenth of a client's time. An upgraded client has no checksums, and uploads its validation rows once more.

**Tests.** tests/client/test_validation_recheck.py, and `test_evaluation_uses_validation_labels_that_changed_after_their_upload` in the simulation, also with the loss of the leader's disk.

## During the final evaluation

A lead of an independent test of the clients. Rechecks ended with the last step. If the final evaluation waited for another clinic, a new leader read the stored rows again, with labels
that had been corrected long before. Rechecks now continue while `may_read_rows` holds. Rows that an evaluation has already read stay in its result.
The cost is one recheck in each interval of that wait. `test_validation_rows_are_withdrawn_while_the_final_evaluation_waits` reproduces it in the simulation. On real processes with one replica (case `final_evaluation_keeps_withdrawn_rows`), only the missing withdrawal was reproduced, and no obsolete result.
