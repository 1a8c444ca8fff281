# The audit rejected a correct run with many timeouts

Case: `audit_rejects_repeated_timeouts`. Found by an independent test of the operator's tools.

**Symptom.** A defective client timed out in each of 70 epochs, and P5 failed with 0 observed and 48 expected.

**Cause.** A client times out only when a window awaits it. So its stratum always ended just before one of its slots,
which is not a stopping time, and a head committed only if it lacked the client.

**Fix.** After a removal, the stratum continues up to and including the client's next logged slot, and a head that a
timeout voids is tested too (`gpsl.audit.strata`). No row is tested twice, and it costs nothing.

**Rejected.** Leaving the client out of the stratum hides a leader that postpones it, and stays biased with two such
clients.

**Failed attempt.** The longer stratum alone drifted upward, by 1 / (k + 1) for each timeout of a client with k samples,
because its last span has a random length. That span now counts with the expected terms of a whole one.

**Test.** tests/audit/test_repeated_timeouts.py, which also checks that postponed slots still fail.
