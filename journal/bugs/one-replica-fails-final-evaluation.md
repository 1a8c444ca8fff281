# One replica with other code failed the final evaluation

Case `one_replica_fails_final_evaluation`, found by an independent reading of [an earlier fix](stopped-run-validates-other-code.md).

**Symptom.** If a replica with the next Task led a finished run, the final evaluation failed on record at once, although the others had the
recorded code. If that Task had no validation, nothing was recorded, and `gpsl run wait` returned.

**Cause.** Other code was no health problem once the run had finished, and the leader's own Task decided whether an evaluation was due.

**Fix.** While the final evaluation is due, such a replica reports a problem, so a leader hands over to a ready follower. It records the failure only
if none takes over within 10 s. The evaluation is also due if the run has an earlier result or early stopping.

The ledger does not say whether a run without either had validation. A leader whose Task has none then records nothing,
and a later leader with the recorded code still evaluates the run.

**Test.** `test_leader_with_other_code_waits_for_a_handover_before_the_final_evaluation_fails` in tests/replica/coordinator/test_task_changes.py.

**Cost.** If every replica has other code, the next run starts up to 10 s later.
