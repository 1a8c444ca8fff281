# Another cluster's directory redirected the operator

Case `foreign_directory_redirects_operator`, found by an independent check of the fixes.

**Symptom.** With that directory's roster record damaged, the operator's bundle stored the other cluster's addresses,
and no command reached its own cluster again.

**Cause.** The replica passed on any set of replicas in its log.

**Fix.** It passes on only a set that agrees with its bundle about its own address. Waiting for the recovery instead
failed: the foreign log named this replica as its only voter, so it recovered alone.

**Test.** `test_replicas_of_another_cluster_are_not_reported` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
