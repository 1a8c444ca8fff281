# The expiry gauge omitted an absent client

**Symptom.** After a restart of the leader, a client whose certificate had expired was missing from the gauge and the status.

**Cause.** Only a connection told a replica the date, and an expired certificate cannot connect.

**Fix.** A registration commits the date. For the initial roster it comes from the replica's bundle, so `gpsl init` gives all clients one date. That alone is
not enough, because `gpsl reissue` keeps the serial numbers and changes the dates: a connection with another date commits `RecordExpiry`.

Earlier ledgers have no dates. Waiting for a connection would have left exactly the absent clients out. An initial client's date follows from the CA's, to
within the duration of `gpsl init`. A later one gets its registration's time plus 730 days, which is late by the delay of an `--issue-only`, and early after
a reissue, until it connects.

**Tests.** tests/cli/test_certificate_expiry.py and tests/replica/coordinator/test_certificates.py.
