# An upgrade from 0.3.0 allowed a second sum

Case `upgrade_gives_second_sum`, found by an independent check of the fixes.

**Symptom.** 0.3.0 read a window's sum and was killed. After the upgrade and a drop, the window gave another sum, and
their difference revealed an input.

**Cause.** Only sealed windows were protected, and 0.3.0 wrote no seals.

**Fix.** The first leader seals all planned windows of such a run, without checksums. Each client reports up to which
window it sent gradients under 0.3.0, and the windows that lack one are unsealed. The rest keep their rows; a label or
an image that changes across the upgrade is not detected in them.

**Test.** tests/coordinator/test_inherited_seals.py.

**Cost.** A drop discards the summed windows. The first version had three bugs: [1](upgrade-drop-discards-unopened-windows.md),
[2](upgrade-trusts-empty-gradient-history.md), [3](upgrade-continue-discards-samples.md).
