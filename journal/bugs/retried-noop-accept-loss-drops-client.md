# A redundant `accept-loss` takes effect when it is retried

Case `retried_noop_accept_loss_drops_client`, found by an independent check of the request ids.

**Symptom.** The retry of the second of two overlapping commands dropped a client that had returned.

**Cause.** A request that changes nothing commits no entry, so [its id](retried-request-undoes-later-one.md) is not
stored.

**Fix.** After any identified request whose entries do not carry its id, the leader commits the id alone, as
`RecordRequest`. That also covers a redundant `drop` or `set`, whose retries undid later commands too. An entry that a
repetition must not apply again still carries the id itself, so a failover cannot separate the two.

**Tests.** `test_retried_*` in tests/replica/coordinator/test_operator_requests.py. The cluster simulation requires the id of
every confirmed request in the ledger.

**Cost.** A new command in the ledger, and one entry for each such request.
