# Silent replicas extended a command's timeout

Case `silent_replicas_extend_timeout`, found by a review of the operator's commands.

**Symptom.** With all replicas suspended, `--timeout 3` took 31 s.

**Cause.** A poll waited 15 s while no replica answered, and the error message polled again.

**Fix.** That wait ends at the command's timeout, and the message describes the last poll.

**Test.** `test_silent_replicas_do_not_extend_the_timeout` in tests/deployment/test_operator.py.

**Cost.** None.
