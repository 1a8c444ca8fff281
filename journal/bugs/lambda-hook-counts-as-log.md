# A hook that returns another gradient counted as a log

Case `lambda_hook`. A lead from reading the code, reproduced on real processes.

**Symptom.** With the hook `lambda g: scaler.update(g)`, a step's change of `scaler.factor` never reached the clients. The same hook from `build_server_model` never ran. Both runs reported `is_exact`.

**Cause.** A lambda counted as having no result if it named `update`, `append`, `print` or a logger's method anywhere.

**Fix.** Each value that the lambda can return must be None, its own argument, or the result of such a call. A function of that name that the lambda can reach must return only None.

**Test.** `test_lambda_that_returns_another_gradient_is_no_log` in tests/replica/trainer/test_shared_methods.py.

**Cost.** One search for each such lambda.
