# An outage during an evaluation kept a healthy client out of the epoch

Case `unmount_in_evaluation_prevents_return`, found by an independent test of storage outages.

**Symptom.** A client whose data was unmounted during an early-stopping evaluation stayed out, and lost 99 of 100 samples.

**Cause.** A failed validation did not say whether its cause was an outage, so the leader took it for an invalid reply.

**Fix.** `ValidationReply.is_outage` classifies the error like `Problem.is_outage`. A failed reply still counts as no progress.

**Test.** `test_client_that_never_validates_costs_at_most_two_timeouts_in_an_epoch` in tests/simulations/cluster/test_timeout_costs.py.

**Cost.** One field in client protocol 4. A validation file that stays missing costs two timeouts in an epoch instead of one.
