# A retried request undid a later one

Case `retried_request_undoes_later_one`, found by a review of the operator's commands.

**Symptom.** If the reply to a readmission was lost, its retry undid a revocation in between. The same held for
`resume`, `pause`, `set`, `revoke`, `drop`, `renew --revoke-old` and `accept-build`.

**Cause.** Only `start` and `continue` had an id. The other requests were idempotent only if nothing came between two
attempts.

**Fix.** Each request gets a random id, which its ledger entry stores. The replicated state keeps the last 4,096, and
the leader confirms a known one without a new entry. A separate entry for the id was rejected: a failover could commit
the change without it.

**Test.** `test_retried_request_does_not_undo_a_later_one` in tests/replica/coordinator/test_operator_requests.py. The cluster
simulation checks that no id commits twice.

**Cost.** At most 74 kB in a snapshot.
