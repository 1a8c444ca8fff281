# Stored rows outlived a change of the Task

Cases `stored_rows_outlive_code_change` and `continue_trains_rows_of_old_limits`, found by an independent test of the row store.

**Symptom.** After `accept-build`, 98% of the later rows were the old code's activations. After `run continue --epochs`, later epochs trained on data built for the old limit. The audit passed.

**Cause.** The store deleted its rows for a list of commands, which lacked both. The ledger also kept the inventories and validation uploads of the old Task.

**Fix.** `RowIdentity` is derived from the state after every entry: the run, the code, the layout, and every setting outside `[cluster]`. A change deletes all rows on every replica.
A change of the code or the settings also discards the inventories and validation uploads, and the leader ignores replies that arrive before that entry commits.
A table that classifies each command was the alternative. It can hold a wrong entry, and a comparison cannot. Streams do not carry the identity, because a replica already takes no copy that is older than its last deletion.
A client also loads the current epoch with the new Task, if its samples have ids. Before, that depended on how far ahead it had uploaded.

A ledger of 0.5.0 may extend inventories that these rules have discarded. Such an entry is skipped, and the client is asked again.

**Test.** tests/ledger/test_row_identity.py, and tests/simulations/cluster/test_row_identity.py, which compares runs with and without a store under random operator commands.

**Cost.** After either command, every client must be online once more, and uploads again. Not measured.
