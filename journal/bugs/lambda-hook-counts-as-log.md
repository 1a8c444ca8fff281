# A hook that returns another gradient counted as a log

Case `lambda_hook`. A lead from reading the code, reproduced on real processes.

**Symptom.** With the hook `lambda g: scaler.update(g)`, a step's change of `scaler.factor` never reached the clients. The same hook from `build_server_model` never ran. Both runs reported `is_exact`.

**Cause.** A lambda counted as having no result if it named `update`, `append`, `print` or a logger's method anywhere.

**Fix.** Each value that the lambda can return must be None, its own unchanged argument, or the result of a call for which the same holds (`hook_results.py`).
A callee without source code is accepted by its name, such as `print` or `append`. Callees are resolved by name, so a `dict.update` has a result if the lambda also reaches an own `update` that returns one.

**Failed attempt.** Accepting only callees with such a name paused hooks that call `logger.error`, a logger's wrapper or a procedure of the Task. An independent test found it: `logging_lambda_hook_pauses_run`.

**Test.** `test_lambda_that_returns_another_gradient_is_no_log` in tests/replica/trainer/test_shared_methods.py.

**Cost.** One search for each such lambda.
