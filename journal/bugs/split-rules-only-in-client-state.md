# Only a client's own file recorded the rules of its split

Cases `initial_weights_lose_validation_set_after_upgrade`, `evaluation_after_state_loss_redraws_split` and `state_loss_changes_split_of_upgraded_client`,
found by an independent test of the fix in split-depends-on-other-rows.md. No release has the bug.

**Symptom.** Fine-tuning an export of 0.5.0 validated 20 images instead of 73, and its evaluation after a state loss 7. A client that was upgraded without its state could not rejoin.

**Cause.** The former rules were restored only from the split history of the run, or of an evaluated export.

**Fix.** The ledger's split summary has the rules, and one of 0.5.0 implies the former ones. A run from initial weights inherits only the hash of the part index, since the other former rules gave wrong splits.
An allocation has no summary, so a client without a history tries the former rules if its samples differ from the committed ones.

**Limit.** A split in `Task.__init__` follows only the run's setting, because the Task is constructed before any history or summary is read.

**Test.** `test_split_rules_survive_a_state_loss` and the two tests after it in tests/client/test_split_rules.py.

**Cost.** Two bytes in each summary. Up to two more loads for each refused allocation of a client without a history. Not measured. Runs that inherit the part index are stable only for appended parts.
