# A warm-up that logged get_last_lr() paused under --lr-factor

Case `lr_factor_refuses_logged_warm_up`, found by an independent check of the trainer's fixes.

**Symptom.** "--lr-factor 0.1 is ambiguous" for code that assigns `group["lr"]` and only prints `get_last_lr()`.

**Cause.** An [earlier fix](lr-factor-last-rate.md) counted that call as a use of the rate.

**Fix.** It no longer counts in code that assigns `group["lr"]`.

**Test.** `LoggedWarmUpTask` in tests/replica/trainer/test_rate_factor.py.

**Cost.** In such code, `get_last_lr()` returns the unscaled rate, which is a known issue.
