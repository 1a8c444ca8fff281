# A new leader revoked the certificate that a client was using

Case `stale_serial_revokes_current_certificate`, found by a sweep of the cluster simulation (seed 5857); it has no
script.

**Symptom.** A retried registration added the revoked serial 1 after serial 2. The next leader revoked serial 2, which
locked the client out.

**Cause.** That replica remembered a use of serial 1 from before its revocation, and took it for the use of the newest
certificate.

**Fix.** A replica forgets the use of a serial that is revoked.

**Test.** tests/simulations/cluster/test_certificate_renewal.py.

**Cost.** None.
