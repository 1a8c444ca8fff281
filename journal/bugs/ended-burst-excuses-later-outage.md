# A burst that had ended excused a later outage

Cases: `accepted_scattered_burst_drops_later_outage`, `accepted_guard_loss_drops_outage_in_later_epoch`. Found by an independent test of the operator's tools.

**Symptom.** Epochs after `accept-loss`, an outage of 15 s dropped up to 200 healthy samples without a retry.

**Causes.** A scattered burst identifies no sample, and the leader remembered it for its whole term. The drop guard's accepted count identifies none either, and excused every burst up to that size.

**Fix.** The accepted count excuses no burst. The leader forgets a client's bursts once the run should have drawn 20 of their samples, or has run for two epochs, without a report of an unreadable one.

**Rejected.** Forgetting them in each epoch would cost permanently corrupt files a timeout in each.

**Cost.** After a failover, an accepted burst costs a timeout or another `accept-loss` in any epoch.

**Limit.** While a scattered burst continues, a scattered outage of up to the same size looks like its estimate's error. The drop guard still applies.

**Tests.** The last two in tests/replica/coordinator/test_remedy_choice.py.
