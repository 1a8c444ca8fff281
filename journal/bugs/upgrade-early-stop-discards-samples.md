# A continuation after an early stop discarded windows that 0.3.0 never trained

Case `upgrade_early_stop_discards_samples`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md).

**Symptom.** A run was upgraded shortly before a checkpoint and stopped early there. `gpsl run continue --epochs` then discarded the planned windows after it.

**Cause.** The upgrade sealed them, although with early stopping they train only after that checkpoint's evaluation.

**Fix.** A window after an uncommitted checkpoint is not sealed. 0.3.0 evaluates only committed checkpoints, so it has no sum.

**Test.** tests/replica/coordinator/test_inherited_seals.py.

**Cost.** If the upgrade falls between a checkpoint's commit and its evaluation's, the next windows may have a sum, and stay sealed.
After an early stop at that checkpoint, a longer run is [refused until they have committed](upgrade-evaluation-never-times-out.md).
