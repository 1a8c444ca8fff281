# A client half that logged its pass counter was refused

Case `logged_pass_count_refuses_client_half`, found by an independent test of the Task checks. 0.5.0 did not have the bug.

**Symptom.** The check reported that each pass reads the counter.

**Cause.** A library's `int` or `json.dumps` raised for the `WriteOnlyValue` that replaces the counter, and any exception counts as a dependence.

**Fix.** TensorBoard's writers get the step 0, and JSON formats the value as `repr` does. Any other conversion still raises.

**Test.** tests/model/test_code_patterns.py.

**Cost.** Not measured.
