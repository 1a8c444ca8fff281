# A repeated stop ended the next run

Case `retried_stop_ends_next_run`, found by an independent test of the operator's commands.

**Symptom.** One `gpsl run stop` whose reply was lost stopped its own run and, 15 s later, the next one.

**Cause.** No request named its run. `pause`, `resume`, `continue`, `set`, `clients drop` and the `accept` commands had
the same fault.

**Fix.** They are all a `RunRequest`, which the operator's connection binds to the run of the first status that it
reads. The leader refuses it for any other run but the successor of a failed trial. A stop of a past run succeeds
without an entry. A table of request ids in the ledger was rejected: a request can take several entries, and a failover
can separate them.

**Test.** `test_repeated_request_does_not_reach_the_next_run` in tests/replica/coordinator/test_operator_requests.py.
tests/cli/test_run_wait.py checks the binding.

**Cost.** Protocol version 4.
