# The expiry gauge omits an expired client after the leader restarts

Open; first noted among [the leads in operations](leads-operations.md).

**Cause.** The leader learns a date only from a completed handshake, and an expired certificate completes none.

**Attempt without a format change.** The ledger has only random serial numbers, so the date must come from the failed
handshake. After one, on Python 3.11, `SSLObject.getpeercert` raises. The private `_sslobj.get_verified_chain` does have the name
and date, but the handshake ends before the peer proves that it has the key. So anyone with a copy of an expired certificate
could set the gauge, and a client that is switched off would still be omitted. That was rejected.

A fix needs the dates in the ledger, which changes its format.

**Test.** `test_expiry_of_an_absent_client_survives_a_restart_of_the_leader` is an expected failure.
