# A continuation planned for a client that had left

Case `leave_inflates_continued_horizon`, found by an independent check of the fixes.

**Symptom.** A client left a finished run, or was revoked. The continued run ended halfway through its learning-rate schedule.

**Cause.** The horizon was computed before the departures that follow the continuation.

**Fix.** The estimate omits the leaving and the revoked clients.

**Test.** tests/replica/coordinator/test_continued_horizon.py. **Cost.** None.
