# Corrected labels failed the audit

Case: `corrected_labels_fail_audit`. Found by an independent test of the operator's tools.

**Symptom.** A clinic corrected 15% of its labels in mid-epoch and restarted, and P5 failed.

**Cause.** The class tests took the labels as fixed within an epoch.

**Fix.** Class strata also end where a client's records continue in a new file.

**Cost.** The class tests no longer compare the mix before a restart with that after it. The tests of clients and
deciles still do.

**Test.** tests/audit/test_incomplete_evidence.py, which also checks that the same change without a restart fails.
