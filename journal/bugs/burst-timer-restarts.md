# A pause or a failover restarted a burst's timer

No case. Found by reading the row store's code, and reproduced in the simulation. With a store's timeout of 24 hours, a daily pause, failover or withdrawn row held the run for ever.

**Cause.** The timer belonged to the attempt. Only the end of the run's hours saved it.

**Fix.** Every discarded attempt saves it, and `RecordTimers.outages` passes it to the next leader. [`accept-loss`](accept-loss-refuses-store-start.md) ends the wait at once.

**Test.** `test_timeout_of_a_burst_continues_through_events_that_are_more_frequent`. **Cost**, not measured: a few ledger entries during a burst.
