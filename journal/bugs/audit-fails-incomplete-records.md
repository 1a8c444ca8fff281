# Records that were copied too early failed the audit

Case: `audit_fails_incomplete_records`. Found by an independent test of the operator's tools.

**Symptom.** The audit reported unfilled slots instead of `unverified`.

**Cause.** A window with substitutes has several records, and the first was taken for the complete one.

**Fix.** If a window may have holes, a file with it ends before its commit, and the recorded rows differ from the
ledger's, the window counts as missing. The opposite mistake is fixed too: a chain file that was cut to its header
passed P3. It now leaves its client unverified.

**Cost.** A real error in such a window gives `unverified` instead of `failed`.

**Test.** tests/audit/test_incomplete_evidence.py.
