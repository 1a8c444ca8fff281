# Windows that 0.3.0 planned without a backward phase committed after the upgrade

Case `upgrade_commits_partial_steps`, found by an independent check of the fixes.

**Symptom.** A client was dropped just before the upgrade. The resumed run committed partial steps, and failed P1 for good.

**Cause.** A stored `SkipBackward` applied to its uncommitted windows too.

**Fix.** The first leader reverts it with `RestoreBackward`. Those windows' sums may have been read with other rows, so they get seals that no repetition
matches, and their samples are discarded on record: at once within the drop guard's limits, and otherwise with `gpsl run accept-loss`.
A rest of less than one batch is always discarded.

A run that had finished before the upgrade was omitted at first, so its continuation began with a partial step. It now gets `RestoreBackward` too, and
no seal, because 0.3.0 trained no window after a run's last step.

**A wrong lead.** A snapshot of 0.3.0 does not say why a window lacks its backward phase, and a test that erased that field showed a partial step. No replica
can have that state: the log is never compacted, and such a snapshot is replayed from it. A test now shows that. The guess from the schedule that stood in
for the field is removed, because it discarded windows that a schedule had planned without a backward phase before a continuation.

**Tests.** tests/replica/coordinator/test_inherited_seals.py and tests/compatibility/test_skipped_backward.py, which compares the final weights with plain PyTorch.

**Cost.** The samples of those windows, in one epoch. Such a run no longer ends with the weights that 0.3.0 would have reached.
