# A dictionary of hooked features was refused

Case `feature_hooks_are_refused`, found by an independent check of the fixes.

**Symptom.** Clients refused a Task whose loss read only a server-side entry.

**Cause.** [The check for auxiliary losses](hook-penalty-dropped.md) looked at the whole container.

**Fix.** A constant key selects its entry. With a computed key, the client-side entries must be detached.

**Test.** tests/client/test_hooked_features.py.

**Cost.** None.
