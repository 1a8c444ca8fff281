# Equal probes selected the wrong stored split

**Case:** `upgrade_stored_split_repeats_samples`, found by an independent test of the operator's tools. Without ids, and with one dominant
input column, an upgrade in epoch index 1 used samples twice, and the audit passed.

**Cause.** The client inferred from the count and the content probes whether 0.3.0 had opened an epoch. Both splits matched.

**Fix.** The allocation states it. In a run of 0.3.0, an inventory that repeats the first epoch's random split appends
`FIRST_SPLIT_SUFFIX` to its probes. An allocation without it has the seed that 0.3.0 used, unless only the other seed matches.

**Rejected.** 0.3.0's split file lacks keys unless the dataset has ids or is a `Subset`. A new entry in the state directory is lost with
the disk. A refusal of every tie stops an ordinary tabular run. The epoch's own seed for the whole run spoils a validation set that is still clean.

**Tests.** `test_splits_with_equal_probes_are_distinguished_without_a_state_directory`, `test_reopened_epoch_replaces_the_former_split`.

**Cost.** No schema or version changes, but the opaque `content_probes` of such allocations have 9 more bytes, which read as unreadable probes.

**Not a bug.** After a continuation, the reopened epoch has the first split and also the borrowed samples outside it: 95 for a list of 93, each once.
A checker that expects the list's length fails there, as it does without an upgrade if borrowed rows are removed.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
