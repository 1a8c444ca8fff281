# A gradient hook that printed the step number paused the run

Case `gradient_log_hook_pauses_run`, found by an independent test of the Task checks. 0.5.0 did not have the bug.

**Symptom.** The leader reported that the client model reads the step counter.

**Cause.** It watched the values of all gradient hooks.

**Fix.** It skips a hook without a result whose code, with its helpers, only computes local values and logs. A missing result alone is not enough, because a hook may change the gradient in place.

**Test.** tests/model/test_code_patterns.py.

**Cost.** Not measured.
