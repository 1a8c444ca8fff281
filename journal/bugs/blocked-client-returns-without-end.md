# A client whose pass outlasted the timeout returned without end

Case `blocked_client_returns_without_end`, a lead from a review of [the rule for returns](second-outage-prevents-return.md).

**Symptom.** With an 8 s forward pass and a 4 s timeout, a client departed and returned about every 45 steps, and cost a timeout each time.

**Cause.** A pass blocks the client's event loop, so its timeout was recorded as `no_contact`, which always allowed a return.

**Fix.** `ReturnRequest.blocked_s` reports the longest such block. If it reached `departure_timeout_s`, the next silence is judged like
`no_progress`: a client that has served no window since its return waits for the next epoch.

Rejected: judging every second silence so. Two network outages in a row would then cost a healthy client the rest of its epoch.

**Test.** `test_silent_client_stops_returning_only_if_its_own_pass_blocks_it` in tests/simulations/cluster/test_timeout_costs.py.

**Cost.** One field in client protocol 4. One field in `RecordTimers`, and two entries for each such return: without them, each failover allowed one more timeout (`test_next_leader_knows_that_the_own_pass_of_a_client_has_blocked_it`).
