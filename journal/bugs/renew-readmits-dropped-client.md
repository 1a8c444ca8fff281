# A renewal lifted a drop

Case `renew_readmits_dropped_client`, found by an independent test of the operator's commands.

**Symptom.** A continued run trained on a client that the operator had dropped.

**Cause.** Every registration lifted a drop, and the command's own check skipped finished runs.

**Fix.** A renewal's entry changes only certificates. `clients add` now readmits into a finished run as well.

**Test.** `test_renewal_lifts_neither_a_revocation_nor_a_drop` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** Ledger record 5.
