# Only some first loads knew the trained ids

**Cases:** `upgrade_continue_first_validation_file_leaks` and `upgrade_random_validation_first_file_leaks`, found by an independent test of the operator's
tools. A clinic moved 5 trained rows into its first validation file during the upgrade, and the run validated on them.

**Cause.** Without a split file, only the load of a committed epoch knew trained ids. An inventory or an evaluation knew none, and every Task with a random validation set was exempt.

**Fix.** Every first load gets the ids of the lists that the request's allocation and the client's records name. They are never provisional. Only a split that 0.3.0 has redrawn is exempt.

**Tests.** `test_trained_ids_replace_a_missing_split_file_in_every_first_load`, `test_trained_ids_replace_a_missing_split_file_if_validation_is_random`.
**Cost.** One read of the run's records and sample lists.

**Open without ids.** 0.3.0 stored only a count and 8 one-byte probes, which cannot tell moved rows from removed rows beside a new validation file. Refusing
every shorter list would stop valid continuations, and miss a move beside added rows. Test: `test_samples_without_ids_cannot_move_without_a_split_file`.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
