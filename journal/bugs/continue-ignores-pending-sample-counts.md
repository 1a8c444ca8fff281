# A continuation ignored the counts of a pending opening

Case `continue_ignores_pending_sample_counts`, found by an independent check of the longer horizon.

**Symptom.** A continuation in a boundary step set a horizon of 63 for 143 steps, if a client had entered with more
samples.

**Cause.** The estimate used the counts of the closing epoch.

**Fix.** Those of the pending opening replace them.

**Test.** `test_horizon_uses_the_counts_of_a_pending_opening` in tests/replica/coordinator/test_continued_horizon.py.

**Cost.** None.
