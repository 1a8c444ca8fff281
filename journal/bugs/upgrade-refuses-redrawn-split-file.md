# The split file of 0.3.0 refused constant data

**Case:** `upgrade_refuses_stored_split_in_third_epoch`, found by an independent test of the operator's tools. Every client reported moved samples.

**Cause.** If `load_dataset` stores a `random_split`, 0.3.0's file mixes the splits of several epochs, and contradicts the first one.

**Fix.** A client discards a file of format 1 for such a split if its allocation or its records show an epoch above 0. A changed length is still refused.
The records matter because an evaluation, as after `gpsl run stop`, has no allocation. That run's validation [stays optimistic](upgrade-changes-stored-split.md), which the client now logs.

**Tests.** `test_split_file_of_a_redrawn_split_is_discarded`, and `test_split_file_of_the_first_epoch_is_kept` for the opposite case.

**Cost.** A client reads the run's records if it has no split file of format 2, and may call `load_dataset` twice more.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
