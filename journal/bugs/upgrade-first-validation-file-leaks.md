# Without a split file, trained rows could move to validation

**Case:** `upgrade_first_validation_file_leaks`, found by an independent test of the clients. A clinic moved 5 trained rows into its first validation file while it was stopped for the upgrade.

**Cause.** Release 0.3.0 stored no split for a client without validation data, and the first record had only the current ids.

**Fix.** It also gets the ids of the epoch's committed list. A client that has lost that list too has no evidence left.

**Test.** `test_committed_ids_replace_a_missing_split_file`. **Cost.** None.

**Failed attempt.** Doing so for a stored `random_split` refused an epoch that 0.3.0 had opened on another split (`test_open_epoch_keeps_its_samples`). Such a split is exempt.

That fix had [further holes](upgrade-first-load-misses-trained-ids.md).

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
