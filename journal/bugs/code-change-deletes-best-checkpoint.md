# A code change deleted the best checkpoint

Case: `code_change_deletes_best_checkpoint`. Found by an independent test of the operator's tools.

**Cause.** With `keep_checkpoints`, a new ranking after `accept-build` or on other samples forgot the former one's best steps. Only early stopping kept them.

**Fix.** `BestCheckpoints` keeps the best steps of every ended ranking.

**Cost.** One stored state for each metric and ended ranking.

**Test.** `test_best_checkpoint_of_an_ended_ranking_is_kept` in tests/ledger/test_checkpoint_retention.py.
