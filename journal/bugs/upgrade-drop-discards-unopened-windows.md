# A drop after an upgrade discarded windows without a sum

Case `upgrade_drop_discards_unopened_windows`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md), which caused it.
Its variant `upgrade_revocation_discards_planned_windows` has a revocation, after a pause that was set while all windows were planned.

**Symptom.** After a clean upgrade, dropping a client with 32 samples cost the others 45% of the epoch.

**Cause.** All planned windows were sealed, also those after a scheduled pause. A drop before any client had joined discarded them.

**Fix.** Only windows that may have opened are sealed, by the step limit that 0.3.0 kept for this. A plain pause leaves such windows, so a drop that would
discard one is refused until another of its clients has joined. A revocation ends access at once, and its departure follows that join.

**Rejected.** Removing the inherited seals: a second sum would again reveal an input.

**Tests.** tests/replica/coordinator/test_inherited_seals.py.

**Cost.** Such a drop may have to be repeated. Such a revocation prints 0 dropped samples; the status has the count after the departure.

**Superseded.** That rule still allowed a second sum. [A refusal has replaced it](upgrade-gives-second-sum.md), and its tests.
