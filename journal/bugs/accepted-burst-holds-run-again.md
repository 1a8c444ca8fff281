# An accepted burst held the run again

Cases: `pipelined_run_forgets_lasting_burst`, `added_sample_retries_accepted_burst_in_every_epoch`, `continuation_retries_accepted_burst`, `returned_client_retries_accepted_burst`, `corrupt_file_keeps_ended_burst_accepted`. Found by an independent test of [the previous fix](ended-burst-excuses-later-outage.md). The first four were its regressions.

**Symptom.** The run waited for `departure_timeout_s` for corrupt files that the operator had accepted. Conversely, one corrupt file let an ended burst excuse a later outage.

**Cause.** The leader inferred a burst's end from the steps since the last report. Concurrent windows, an absence and unrelated reports all falsify that. A continuation, or a shifted index, lost the burst altogether.

**Fix.** The leader forgets no burst, and a wrong guess now costs 20 s:

| The burst | Retry |
| --- | --- |
| Its retries have ended in this epoch | None |
| They ended earlier, and the ledger's previous epoch dropped at least half as many of that client's samples | None |
| They ended earlier, or its estimate is within the drop guard's measured count | About 20 s |
| Any other | `departure_timeout_s` |

**Rejected.** A brief retry in every epoch would cost permanently corrupt files 20 s in each, however short it is.

**Cost.** A list whose indices shift in each epoch waits 20 s in each, [for all its ranges](short-retry-stops-uploads.md). An outage of the third kind that exceeds 20 s drops samples, subject to the drop guard. A burst that the guard never held needs a full retry after a failover, a continuation or a shift, as before.

**Tests.** The last three in tests/replica/coordinator/test_remedy_choice.py, and `test_accepted_burst_needs_no_acceptance_after_a_failover_in_a_later_epoch` in the simulation.
