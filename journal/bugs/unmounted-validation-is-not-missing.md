# A vanished validation set was not reported

Case `unmounted_validation_is_not_missing`, found by an independent test of validation.

**Symptom.** A result lacked a whole clinic, named nobody and counted as complete.

**Cause.** An empty validation set was always accepted, and the X-ray example could not tell a lost mount from a clinic
without one.

**Fix.** The run remembers the clients that it has validated. An empty set of one is an outage: early stopping retries
it for the timeout, any other result is partial once, and from then on the client is listed as missing. The example
fails if its labels file is gone too.

**Test.** `test_client_whose_validation_set_is_gone_is_awaited_and_then_missing` in
tests/replica/coordinator/test_evaluation.py.

**Cost.** Snapshot 6. Removing a validation set on purpose costs one timeout or one partial result.
