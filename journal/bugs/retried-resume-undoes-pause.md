# A retried `resume` undid a later pause

Case `retried_resume_undoes_pause`, found by an independent test of the operator's tools.

**Symptom.** The run trained after `gpsl run pause` had exited with 0.

**Cause.** The request had no id.

**Fix.** [Each request takes effect once](retried-request-undoes-later-one.md).

**Test.** `test_retried_*` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
