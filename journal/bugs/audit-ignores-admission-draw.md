# The audit accepted any number of missed slots at an admission

Case `audit_ignores_admission_draw`, found by an independent check of histories, by reading; it has no script.

**Symptom.** P4 passed for a ledger whose `AdmitClient` omitted half of the client's later slots, with those samples
dropped as missed.

**Cause.** P5 tests the order of the later slots, but nothing tested their number.

**Fix.** P4 tests it against its exact distribution. The draw itself depends on the NumPy version and cannot be
repeated.

**Test.** tests/audit/test_admission.py.

**Cost.** A correct admission fails with a probability below 10⁻¹⁵.
