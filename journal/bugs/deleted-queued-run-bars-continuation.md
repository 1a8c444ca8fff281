# A deleted queued run barred a continuation

Case: `deleted_queued_run_bars_continuation`, a lead from an independent test of the operator's tools. No release had this bug.

**Symptom.** `gpsl run continue` after `gpsl evaluate` asked the operator to delete `training-signing-time`.

**Cause.** That file had only the signing time of the last submitted training run, even if it never started.

**Fix.** It has a line for each run, and `gpsl run delete` removes that of a queued one. The earlier times do not come from the leader, which the check distrusts.

**Cost.** None. A deletion with another copy of the bundle still needs the manual step.

**Test.** tests/cli/test_signing_times.py.
