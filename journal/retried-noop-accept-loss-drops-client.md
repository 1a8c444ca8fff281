# A redundant `accept-loss` takes effect when it is retried

Case `retried_noop_accept_loss_drops_client`, found by an independent check of the request ids.

**Symptom.** The retry of the second of two overlapping commands dropped a client that had returned.

**Cause.** A request that changes nothing commits no entry, so [its id](retried-request-undoes-later-one.md) is not
stored.

**Fix.** None has been tried. Such a request should commit its id alone.

**Test.** `test_retried_acceptance_does_not_drop_a_returned_client` in tests/coordinator/test_operator_requests.py, as
an expected failure.

**Cost.** None.
