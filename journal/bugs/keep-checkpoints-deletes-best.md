# `keep_checkpoints` deleted the best checkpoint

Case: `keep_checkpoints_deletes_best`. Found by an independent test of the operator's tools.

**Cause.** Only early stopping tracked a best result. A checkpoint could also be deleted while its evaluation ran.

**Fix.** The ledger ranks every metric as `export --best` does, and spares each one's best. A commit names the checkpoint under evaluation, which is spared too.
That field also marks the new rule, so the entries of 0.5.0 release the same blobs as before, and a run in progress keeps the best one that it still has.

**Rejected.** Ranking only the loss: `--best` accepts any metric, and the choice comes after the run.

**Cost.** Ledger record 7. Up to one more kept state for each default metric, and two for a Task's own, whose direction is unknown.

**Tests.** `test_best_checkpoint_of_every_metric_is_kept` in tests/ledger/test_checkpoint_retention.py. The simulation's test of a checkpoint that is deleted
before its evaluation begins now requires that it outlasts the delay. A second case forces the deletion, and still allows no election.

**A Task's own `auroc_gap`** lost its lowest checkpoint (`keep_checkpoints_deletes_best_of_own_auroc_metric`, from a later independent test), because its name looks like a class's AUROC.
Only `loss`, `accuracy` and `auroc_mean` now have one direction. That keeps up to one more state for each class. Test: `test_own_metric_with_the_auroc_prefix_keeps_both_directions`.
