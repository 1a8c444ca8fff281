# Queued packages could not be signed again

Case: `reissue_breaks_queued_packages`. Found by an independent test of Task delivery.

**Cause.** `SignPackage` covered only the current run. After a reissue, each queued run paused at step 0. After a restore, the new signature made the queued ones look replayed.

**Fix.** `sign-task` signs every current or queued run with the supplied package, and names those that remain, in order.

**Rejected.** Signing all queued runs as the leader describes them: after a leaked CA, the operator would sign an attacker's package.

**Cost.** One command for each distinct package. A field in the ledger's record.

**Test.** `test_repeated_sign_task_puts_the_queue_in_the_order_that_clients_accept` in tests/replica/coordinator/test_task_preparation.py.
