# A burst that had ended held a frozen run

**Case:** `ended_burst_holds_run`, found by an independent test of the row store. After an outage, one missing file held the run in the drop guard for ever.

**Cause.** The leader attached a client's last accepted burst to each of its later unreadable rows, and the guard took that size as the loss.

**Fix.** A burst belongs only to the blocks whose last upload accepted it. Forgetting it at each retry was rejected: the outdated marks of later windows would then be dropped one by one.

**Test.** `test_single_unreadable_sample_is_dropped_after_a_burst_that_the_guard_held`. **Cost**, not measured: one interval set for each stream with a burst.
