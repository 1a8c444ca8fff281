# Windows that 0.3.0 planned without a backward phase committed after the upgrade

Case `upgrade_commits_partial_steps`, found by an independent check of the fixes.

**Symptom.** A client was dropped just before the upgrade. The resumed run committed partial steps, and failed P1 for good.

**Cause.** A stored `SkipBackward` applied to its uncommitted windows too.

**Fix.** The first leader reverts it with `RestoreBackward`. Those windows' sums may have been read with other rows, so they get seals that no repetition
matches, and their samples are discarded on record: at once within the drop guard's limits, and otherwise with `gpsl run accept-loss`.
A rest of less than one batch is always discarded.

**Limits.** A snapshot of 0.3.0 does not say why a window lacks its backward phase. If the entry is compacted and the schedule has also ended the client
layers' training, the window is not recognized. Nor is one of a run that had finished before the upgrade. Both are [reproduced and open](leads-core.md).

**Tests.** tests/coordinator/test_inherited_seals.py and tests/compatibility/test_skipped_backward.py.

**Cost.** The samples of those windows, in one epoch. Such a run no longer ends with the weights that 0.3.0 would have reached.
