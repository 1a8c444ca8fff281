# An accepted build could lack the Task's code

Case `accept_build_omits_task_code`, found by an independent check of the fixes.

**Symptom.** A leader with code that nobody had accepted trained the run.

**Cause.** A replica that was still loading the Task reported a build without its digest, which matches any code.

**Fix.** The command waits for the Task, and the leader refuses such a build.

**Test.** `test_build_without_the_task_code_is_not_accepted` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
