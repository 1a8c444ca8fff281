# A failed trial discarded a queued command

Case `failed_trial_discards_command`, found by an independent test of the coordinator.

**Symptom.** A pause got no answer, and the successor trained for 15 s.

**Cause.** The request waited in the queue of the abandoned run's `RunLeader`.

**Fix.** The coordinator remembers queued requests, and handles them again whenever it discards a `RunLeader`.

**Test.** `test_queued_pause_reaches_the_successor_of_a_diverged_trial` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
