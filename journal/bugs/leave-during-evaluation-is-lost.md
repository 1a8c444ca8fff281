# A leave or return during an evaluation missed the continuation

Case: `leave_after_evaluation_is_lost`, `cancelled_leave_drops_samples_after_evaluation`. Found by the independent history check.

**Symptom.** After `gpsl evaluate`, `run continue` awaited a clinic that had left, and departed one that had come back, which lost 81 of 640 samples.

**Cause.** `RecordLeave` applied only to the current run, the evaluation. The mistake came with the continuation after an evaluation.

**Fix.** The leader records both for the suspended training run too.

**Cost.** One ledger entry for each.

**Test.** tests/replica/coordinator/test_suspended_run_leave.py.
