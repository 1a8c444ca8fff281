# The status did not name an expired certificate

Case: `status_omits_expired_certificate`, a lead from an independent test of the operator's tools.

**Symptom.** A run waited for a client without a cause. **Cause.** The handshake fails before the leader learns the client's name.

**Fix.** A client without a session whose certificates have all expired, by the ledger's dates, has that as its problem. **Cost.** One pass over the roster for each status.

**Test.** `test_status_names_an_expired_certificate_until_its_renewal`.
