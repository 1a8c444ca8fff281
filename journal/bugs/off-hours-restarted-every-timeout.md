# The off hours restarted every timeout and every evaluation

Cases `off_hours_restart_timeout` and `run_hours_restart_evaluation`, found by independent tests of the training hours.

**Symptom.** With a row store, the timeout of 24 hours exceeds any daily period, so a dead client never departed, and the run waited for ever.
`gpsl evaluate` never ended if two clinics were online in different periods.

**Cause.** Each tick outside the hours replaced the clients' timers. The end of a period also discarded the inventory round's answers, the evaluation, and the age of each burst of unreadable samples.

**Fix.** The off hours suspend all of these, and the next period continues them. Three details follow:

- The end of a period discards the open requests. So a client that has replied during it keeps only the part of its wait in which it was silent.
- The drop guard remembers that it held the run. If most clients come back with the next period, the last ones get a new timeout.
- Each period awaits a departed client again, since it may start with the hours. Once it has been silent for a whole timeout, that wait is at most 300 s.

**Failed attempt.** At first, any reply cancelled the wait of earlier periods. A sweep of random faults found a client with NaN gradients that never timed out, because it answered the forward request of each period.
Rows for a window that the client has already answered no longer cancel that wait.

**Rejected.** Treating the end of a period as a failover restarts expired timers, so the drop guard would report its loss only on every third night.

**Test.** tests/simulations/cluster/test_run_hours.py, and the last two tests of tests/replica/coordinator/test_timeouts.py.

**Cost.** The trainer keeps an unfinished evaluation through the off hours. A client that fails just before they begin has only the rest of its timeout afterwards. Not measured.
