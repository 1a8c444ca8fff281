# A setting named lr paused a run under --lr-factor

Case `lr_factor_refuses_config_key`, found by an independent check of the trainer's fixes.

**Symptom.** "--lr-factor 0.5 is ambiguous" for a hook that only sets the rate.

**Cause.** The [choice of the visible rates](lr-factor-hides-rate-from-hooks.md) took each key of that name for a
group's.

**Fix.** A key of an attribute, a global or a closure variable counts only if that may be a group. That of a local
variable still counts.

**Test.** tests/replica/trainer/test_rate_factor.py.

**Cost.** None.
