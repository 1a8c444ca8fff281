# An evaluation exceeded the leader's memory bound

Case `validation_exceeds_leader_memory`, found by the independent history check.

**Symptom.** With 160 clients and a client half of 36 MB, the leader held 6.5 GiB instead of at most 2.9.

**Cause.** All clients got their request at once, each with its own copy of the weights.

**Fix.** The copies in flight take at most an eighth of `max_in_flight_bytes`. The other clients wait, and their
timeouts do not run.

**Test.** `test_requests_with_large_weights_wait_for_earlier_ones` in tests/replica/coordinator/test_evaluation.py.

**Cost.** With such weights, 15 clients validate at a time.
