# A client half was refused for state that affects no output

Case `unread_average_is_refused`, found by an independent test of the client checks. No release has this bug.

**Symptom.** `m = 0.1 * x + 0.9 * m`, `m += 0.1 * (x - m)`, `del log[:-100]`, `m = max(m, duration)` and `if n % 1000 == 0: print(n)` were refused as "changes and reads".

**Cause.** The object that replaces a changing value lacked several operators, and every condition on it counted as a read.

**Fix.** `WriteOnlyValue` accepts arithmetic and formatting. For conditions, the check runs every combination of outcomes. Each must give exactly the same outputs and gradient with the same random draws and operators, apart from those that compute a scalar.
A value that a branch sets, or that is derived from a replaced value, is replaced too.

A first version still refused `len(log)` and `int(n)`, which must return a number. A refused model is now checked again with `len`, `sum`, `int` and `float` shadowed in the user's modules, so that they return the unknown value.
Returning two sample numbers instead would have accepted `if int(n) == 1000`.

**Limit.** More than five conditions in a pass, and an iteration over a log, still count as reads. The check runs a logging branch, which prints `<model check>` for the value.
A branch that only changes a Python number, such as a probability, escapes if that has no effect on the checked pass.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. Up to 32 more passes at the start for each round of replacements, only for a model with such conditions.
