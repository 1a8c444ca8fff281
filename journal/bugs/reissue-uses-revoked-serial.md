# `gpsl reissue` used a revoked serial number

**Case:** `reissue_uses_revoked_serial`, found by an independent test of the operator's tools. A client that had gone back to an earlier bundle was refused after the
reissue, whose replay omitted `RevokeCertificates`. See [reissue-ignores-corrupt-record](reissue-ignores-corrupt-record.md) for the fix.

**Test.** `test_the_description_has_the_last_replicas_and_no_revoked_serial`.
