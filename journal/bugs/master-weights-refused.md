# An optimizer with master weights was refused

Case `master_weights_refused`, found by a check of an earlier fix.

**Symptom.** "a parameter that is not in the half".

**Cause.** [The refusal of a loss's own tensor](loss-tensor-gradient-accumulates.md) covered every tensor outside the
model.

**Fix.** A copy of a parameter that the optimizer does not hold itself is allowed.

**Test.** tests/training/test_late_changes.py.

**Cost.** None.
