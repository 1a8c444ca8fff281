# A hung client removed the queued ones from an evaluation

Case `hung_client_voids_queued_validation`, found by an independent check of the fixes.

**Symptom.** Healthy clients were listed as missing without having been asked.

**Cause.** The evaluation expired although [its queue](validation-exceeds-leader-memory.md) was not empty.

**Fix.** Only the clients with a request time out.

**Test.** `test_requests_with_large_weights_wait_for_earlier_ones` in tests/replica/coordinator/test_evaluation.py.

**Cost.** None.
