# A burst that had ended excused a later outage

Cases: `accepted_scattered_burst_drops_later_outage`, `accepted_guard_loss_drops_outage_in_later_epoch`. Found by an independent test of the operator's tools.

**Symptom.** Epochs after `accept-loss`, an outage of 15 s dropped up to 200 healthy samples without a retry.

**Causes.** A scattered burst identifies no sample, and the leader remembered it for its whole term. The drop guard's accepted count identifies none either, and excused every burst up to that size.

**Fix.** Such a burst is [retried for about 20 s](accepted-burst-holds-run-again.md).

**Failed attempt.** The accepted count excused no burst, and the leader forgot a client's bursts after enough steps without a report. That held runs for accepted corrupt files in four ways.

**Limit.** While a scattered burst continues, a scattered outage of up to the same size looks like its estimate's error. The drop guard still applies.

**Tests.** The last three in tests/replica/coordinator/test_remedy_choice.py.
