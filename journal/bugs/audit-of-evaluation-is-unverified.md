# The audit of an evaluation exited with 1

Case `audit_of_evaluation_fails`, found by an independent test of the audit.

**Symptom.** `gpsl audit --run NAME` of a completed `gpsl evaluate` reported all promises as unverified.

**Cause.** "No step has committed" counted as missing evidence, but an evaluation has no steps.

**Fix.** Its chains are checked, and a note says that its metrics are not.

**Test.** `test_evaluation_needs_no_step`.

**Cost.** None.
