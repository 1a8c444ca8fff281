# A constant argument hid a client-side penalty

Case `constant_argument_hides_penalty`, found by an independent check of the fixes.

**Symptom.** With `helper(self.features, 0.5)`, the penalty was dropped silently.

**Cause.** [Any constant after a dictionary](feature-hooks-are-refused.md) counted as its key.

**Fix.** It counts only before a subscript.

**Test.** tests/client/test_hooked_features.py.

**Cost.** None.
