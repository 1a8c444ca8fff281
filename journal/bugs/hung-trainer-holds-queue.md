# A hung trainer, or a clinic that had left, held the queue

**Cases:** `waits hung_evaluation` and `waits leave`, leads from a review of the waits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `gpsl run stop` did not release the queue if the Task hung in its load or its evaluation. | Each new trainer repeated the stopped run's final evaluation, with twice the deadline. | For a stopped run, such an operation fails that evaluation once it misses a doubled deadline or has taken 10 minutes. The first miss does not count: one large request after three small ones can cause it. A hung step does not: the next trainer evaluates. |
| With a row store, the final evaluation waited 24 hours for a clinic that ran `gpsl client --leave` after the last step. | A finished run records that as `RecordLeave`, and the evaluation read only the departures. | It waits 45 s, as for a departed client. |

**Cost.** A stopped run whose load or single evaluation request takes that long has no final metrics if another run is queued. `gpsl evaluate` computes them from its export.

**Failed attempt.** The first fix also applied with an empty queue. An independent test (`stopped_run_loses_slow_final_evaluation`) lost a legitimate evaluation of 130 s that way.

**Tests.** tests/replica/coordinator/test_hung_evaluation.py, and `test_operator_ends_the_wait_of_a_final_evaluation_with_a_store`.
