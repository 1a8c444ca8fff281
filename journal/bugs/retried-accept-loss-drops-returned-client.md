# A retried `accept-loss` dropped a client that had returned

Case `retried_accept_loss_drops_returned_client`, found by an independent test of the operator's tools.

**Symptom.** After a lost reply, the command dropped the healthy client again, for the rest of the epoch.

**Cause.** The request had no id.

**Fix.** [Each request takes effect once](retried-request-undoes-later-one.md).

**Test.** `test_retried_*` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
