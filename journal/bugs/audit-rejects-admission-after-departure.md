# The audit rejected an admission that followed a departure

Case `audit_rejects_admission_after_departure`, found by an independent check of histories.

**Symptom.** P5 failed for a correct run if one client departed and another entered the epoch before the next commit.

**Cause.** A stratum continues after a removal unless a client has become eligible. A non-member counted as eligible all
along, so its rows were tested against a pool without its samples.

**Fix.** The stratum also ends if any client's count in the pool has grown.

**Test.** tests/audit/test_admission.py.

**Cost.** None.
