# A renewal undid a concurrent revocation

Case `renew_undoes_concurrent_revoke`, found by an independent test of the operator's commands.

**Symptom.** Both commands exited with 0, and the client had a valid certificate.

**Cause.** Only the command line checked the roster, before it wrote the bundle. Two concurrent additions of one name,
in any letter case, both registered too.

**Fix.** A registration states its purpose, and the leader checks it against the proposed roster
(`coordinator/registration.py`).

**Test.** `test_renewal_lifts_neither_a_revocation_nor_a_drop` and `test_only_one_of_two_concurrent_additions_registers`
in tests/replica/coordinator/test_operator_requests.py.

**Cost.** Protocol version 4.
