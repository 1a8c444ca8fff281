# An entry committed that no replica could decode

Case `max_seed_crashes_replicas`, found by an independent test of the coordinator.

**Symptom.** `seed = 2**53` with initial weights ended every replica, at every start.

**Cause.** The derived `sample_order_seed` exceeded its field's limit, and only decoding checks limits. That happened
after the commit.

**Fix.** The proposer decodes each record before it proposes it. An operator gets the error; a command of the leader's
own pauses the run. The field's range now holds every derived seed, so a ledger with such an entry opens.

**Test.** `test_command_that_the_ledger_cannot_store_is_refused` and
`test_largest_seed_starts_a_run_from_initial_weights` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** The leader decodes each entry twice.
