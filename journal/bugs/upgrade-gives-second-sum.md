# An upgrade from 0.3.0 allowed a second sum

Case `upgrade_gives_second_sum`, found by an independent check of the fixes.

**Symptom.** 0.3.0 read a window's sum and was killed. After the upgrade and a drop, the window gave another sum, and
their difference revealed an input.

**Cause.** Only sealed windows were protected, and 0.3.0 wrote no seals.

**Fix.** The first leader seals all windows that such a run may have opened, without checksums. Each is repeated with
its rows and settings, or discarded. A label or an image that changes across the upgrade is not detected in them.

**Failed attempts.** Two rules tried to spare the windows that gave no sum, or would give the same one.

- Clients reported up to which window they had sent gradients. That needed three repairs
  ([1](upgrade-drop-discards-unopened-windows.md), [2](upgrade-trusts-empty-gradient-history.md),
  [3](upgrade-revocation-trusts-client-without-history.md)), and a client restored from a stale backup still unsealed a
  summed window. No report can be sound, because a backup from just before a gradient looks current. A revocation that
  awaited the reports also printed 0 dropped samples, and got no departure after an `accept-loss`.
- A continuation [counted as a change](upgrade-continue-discards-samples.md) only for a Task with a scheduler. A hook
  that read `training_settings.epochs` then gave a second sum.

Both rules are removed. So that plain use loses no samples, a drop and a change of the run's length are refused until
the windows have committed, and the message names the command that trains them. A revocation and another `--lr-factor`
cannot wait, and discard them. So does [a drop if they cannot commit](upgrade-refuses-drop-of-faulty-client.md).

**Tests.** tests/replica/coordinator/test_inherited_seals.py. A refused continuation, a dead client and a revocation with a
stale backup also ran on real processes, on data that 0.3.0 wrote.

**Cost.** One more command before a drop or a longer run. A revocation, a dead client or an unreadable sample costs all
opened windows, on record, and not only the summed ones. With the automatic schedule of 0.3.0, that was up to half of a
small epoch. A pause at a step beyond the planned windows avoids it.
