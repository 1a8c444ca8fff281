# A refused second host cancelled a clinic's storage policy

Case `refused_host_overrides_storage_policy`, found by an independent test of clinic policies.

**Symptom.** A second process without `--policy` was refused and stopped. When the real client went offline, the leader committed that process's policy, and the backup copied the rows to its disk.

**Cause.** Every replica kept the policy of each `Hello` until the client had no session, even after that connection had closed.

**Fix.** A policy without a session counts only while its connection is open, and no other connection has the recorded one. It never allows row storage, and during a run it removes no hours.

Recording only the policies of sessions was rejected: a client outside its hours opens none, and its hours and a stricter storage rule must still count.

**Test.** tests/replica/coordinator/test_client_policies.py.

**Cost.** A clinic that allows storage again is listed so only from its next session on.
