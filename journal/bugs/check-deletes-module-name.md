# The client's check deleted a module's `__name__`

No case. Found by running ordinary Tasks against the leader's comparison of values. No release has this bug.

**Symptom.** If a client layer's code had `type(self).__name__`, its module lost `__name__`, and a later search of the Python state raised `AttributeError`.

**Cause.** The record of a module's globals watched every name in the code, but stored no value for those with two underscores. So it took them for new variables, and undid them.

**Fix.** It does not watch them.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** None.
