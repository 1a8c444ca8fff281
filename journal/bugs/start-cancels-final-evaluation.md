# A new run cancelled the final evaluation

Case `start_cancels_final_evaluation`, found by an independent test of validation.

**Symptom.** After a restart of the leader, the last state never got a result, and `export --best` chose a worse one.

**Cause.** Only the command checked, by a part of the status that is absent while the Task loads.

**Fix.** The leader refuses a new run while the evaluation may be due, and the command waits on the same condition. For
a stopped run it waits for `--timeout`, and then says that it cancels the evaluation.

**Test.** `test_new_run_does_not_cancel_the_final_evaluation` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** A start after a stop may wait 30 s.
