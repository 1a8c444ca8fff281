# `sign-task` had no effect until a restart

Case: `sign_task_ignored_after_restore`. Found by an independent test of Task delivery.

**Cause.** The gateways kept announcing the settings with which the `RunLeader` began, and a trainer's refusal of the former signature could pause the run after the new one had committed.

**Fix.** A committed signature ends the `RunLeader`, and repeats a failed preparation, also one that fails later.

**Cost.** The clients join again once. Not measured.

**Tests.** `test_new_signature_is_announced` and `test_refusal_of_the_former_signature_does_not_pause_the_run` in tests/replica/coordinator/test_task_preparation.py.
