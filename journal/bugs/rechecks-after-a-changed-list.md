# Rechecks and lookups after a changed sample list

Two of 800 fresh `--prefetch` seeds and one history check failed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The next epoch opened and was voided for ever (seed 3236, paced) | A departed client rechecked its old epoch, found the list changed, and left again. It began when rechecks stopped depending on the leader's rows, which a departure deletes. | The leader omits that epoch. |
| A trained head sample looked withdrawn (seed 2288) | A continuation replaced the list under which the last step had used it. Only a report at the run's end had told the client. | The ledger keeps `replaced_positions`, and every report has them. |
| A sample that no step had used looked trained | The client uploaded an epoch, and entered it later with another list, of which it uploaded nothing. The lookup took the last uploaded list for the epoch's. | The lookup also compares the lists in the leader's reports. |

Tests that named those seeds lost their scenario within ten minutes, through unrelated commits. So the regression tests build their states directly.
