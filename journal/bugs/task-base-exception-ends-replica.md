# A Task's `CancelledError` ended every leader

Case `task_base_exception_ends_replica`, found by an independent check of the fixes.

**Symptom.** The trainer exited, at every start.

**Cause.** It caught only `Exception` and `SystemExit`.

**Fix.** It reports any exception, and the run pauses.

**Test.** tests/replica/trainer/test_evaluator.py.

**Cost.** None.
