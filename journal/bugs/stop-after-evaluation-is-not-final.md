# `run stop` after an evaluation left the run continuable

Case: `stop_after_evaluation_is_not_final`. Found by the independent history check.

**Cause.** The command applied only to the current run, the ended evaluation.

**Fix.** If that had ended before the command began, the command names the training run and ends its continuation. A repeated request for the evaluation never does.

`run set` after an ended evaluation changes the training run too, and the audit assigns both entries to that run.

**Cost.** None.

**Test.** `test_stop_ends_the_continuation_only_if_it_names_the_training_run` in tests/replica/coordinator/test_suspended_run_leave.py.
