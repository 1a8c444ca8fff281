# A logged rate paused a plateau schedule under --lr-factor

Case `lr_factor_refuses_logged_rate`, found by an independent check of the trainer's fixes.

**Symptom.** "--lr-factor 0.5 is ambiguous" at the first reduction.

**Cause.** The [choice of the visible rates](lr-factor-hides-rate-from-hooks.md) treated the loss and its scheduler as
one piece of code.

**Fix.** The scheduler's `step` sees unscaled rates, and the rest of the loss scaled ones. Code that assigns a rate
itself and also logs it is still refused.

**Test.** tests/replica/trainer/test_rate_factor.py.

**Cost.** That `step` is wrapped during each pass.
