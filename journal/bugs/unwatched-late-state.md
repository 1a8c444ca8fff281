# Two late changes of state are not watched

Case `unwatched_late_state`, from [an independent reading of the trainer](leads-training.md). Both remain known issues.

**Symptom.** After step 4, a failover resets an extension's object that the code reads under a computed name. Validation
misses a changed flag that the code before the cut reads only in evaluation.

**Cause.** Only objects that the source names are observed, and only training passes are traced.

**Failed attempts.** Each passed its test, broke a Task that works today, and was undone.

| Attempt | Why it failed |
| --- | --- |
| The members that the code uses on a result of `getattr` count as queries of every object whose type has them | It refused a Task with `getattr(self, f"{phase}_weights").get("main")` and a `SimpleQueue` that it only logs to. |
| Each step also traces the code before the cut in evaluation mode | A counter at the top of `forward` advanced twice in each step, which changed a ramp after the cut. |

Comparing traces on the evaluator's own model, before and after it loads a state, is untried. It could only fail the evaluation.

**Test.** tests/model/test_unwatched_state.py, as expected failures.

**Cost.** None.
