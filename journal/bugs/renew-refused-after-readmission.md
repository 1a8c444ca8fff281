# A readmitted client could not be renewed

Case `renew_refused_after_readmission`, found by an independent test of the operator's commands.

**Symptom.** `renew --revoke-old` failed, so a leaked certificate stayed valid.

**Cause.** The command refused any client with an operator's departure, even a lifted one.

**Fix.** The check is deleted, since [a renewal lifts no drop](renew-readmits-dropped-client.md).

**Test.** `test_drop_guard_waits_for_the_operator` in tests/cli/test_live_cluster.py.

**Cost.** None.
