# A NaN in the initial weights ended every leader

Case `nan_initial_weights_crash_replicas`, found by an independent test of the coordinator.

**Symptom.** Each leader exited with an AssertionError.

**Cause.** The failed initialization counted as a failed trial, whose successor needs an initialized predecessor.

**Fix.** Only a failure within an attempt fails a trial. The run pauses with the error.

**Test.** `test_initial_state_that_is_not_finite_pauses_a_run_with_a_trial` in
tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
