# An evaluation from 0.5.0's queue ended the continuation

Case: `queued_evaluation_ends_continuation_after_upgrade`. Found by an independent test of the operator's tools.

**Cause.** The queue proposed the stored entry, which lacks the field that suspends the training run.

**Fix.** The field is set when the run starts.

**Cost.** None.

**Test.** In tests/replica/coordinator/test_suspended_run_leave.py.
