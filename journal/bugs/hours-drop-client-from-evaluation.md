# An evaluation omitted a clinic outside its hours

**Case:** `hours_drop_client_from_evaluation`, found by an independent test of validation. The final result lacked a client whose hours began 80 s after the last step.

**Cause.** An evaluation had one timer for all clients, which knew only the run's hours. A client has no session outside its own, so the 45 s for a stopped client applied.

**Fix.** `EvaluationTimers` suspends each client's idle time and outage timer outside its hours, so a dead client still times out over several periods. The 45 s begin with its hours.
The hours of a departed or revoked client, or those in a stopped run, are ignored.

**Tests.** `test_final_evaluation_covers_a_client_whose_hours_end_before_its_reply`, and three in `test_evaluation.py`.
**Cost.** The final evaluation holds the queue until those hours, or until `gpsl run stop`. No later checkpoint is evaluated meanwhile.
