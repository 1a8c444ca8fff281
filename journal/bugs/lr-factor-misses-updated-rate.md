# A rate set with update missed --lr-factor

Case `lr_factor_misses_updated_rate`, found by an independent check of the trainer's fixes.

**Symptom.** A hook with `group.update(lr=...)` and a later `group["lr"] *= 0.5` trained without the factor.

**Cause.** An [earlier fix](lr-factor-last-rate.md) assumed that such code only multiplies, and did not check its changes.

**Fix.** That rule is removed, because the bytecode does not show every assignment.

**Test.** `UpdatedRateTask` in tests/replica/trainer/test_rate_factor.py.

**Cost.** Code that uses `*=` and reads `group["lr"]` on another line is refused under a factor again. With a computed
key it gets the unscaled rate, which is a known issue.
