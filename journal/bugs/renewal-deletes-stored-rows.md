# A renewal deleted the client's stored rows

Case `renewal_deletes_stored_rows`, found by an independent test of liveness.

**Symptom.** After `gpsl clients renew`, the client withdrew every uploaded row, and the lead fell to 0 steps.

**Cause.** The checksums of its chunks were salted with a hash of its private key, so all seemed changed.

**Fix.** The client keeps the salt with which it has joined the run in its state directory, outside the records. That is the salt that 0.5.0 used, so its records stay valid.

**Test.** `test_renewed_key_withdraws_only_the_changed_rows` in tests/client/test_recheck.py, and `test_renewed_key_withdraws_no_validation_rows`.

**Cost.** One small file for each run.
