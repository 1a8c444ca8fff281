# An upload that every connection began again never timed out

Case `interrupted_upload_holds_final_evaluation`, found by an independent test of clinic networks.

**Symptom.** A proxy ended each tunnel after 20 s, and a validation reply needed 33 s. The final evaluation never ended.

**Cause.** The bytes of each attempt counted as a steady upload, for the evaluation and for the departure timers alike. Nothing limited the attempts.

**Fix.** After three sessions with an unfinished transfer and no reply in between, only a reply counts as progress (`TransferAttempts`).

**Rejected.** Revoking the excluded time when a session ends would time out a long upload at its first interruption.

**Test.** tests/replica/coordinator/test_interrupted_transfers.py.

**Cost.** Such a client is missing from the evaluation, or departs. A reply still cannot continue in another session.
