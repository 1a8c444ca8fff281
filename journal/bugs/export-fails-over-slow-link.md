# An export during training failed over a slow link

Case `export_fails_over_slow_link`, found by an independent test of the operator's tools.

**Symptom.** With a round trip of 200 ms, 20 attempts all failed.

**Cause.** The command listed the last state and read it in separate requests, and a later commit had released it by
then.

**Fix.** One request, `ReadLastState`, makes the leader choose and send the state. The retry loop is deleted.

**Test.** tests/replica/coordinator/test_storage_reads.py and tests/cli/test_commands.py.

**Cost.** Protocol version 4.
