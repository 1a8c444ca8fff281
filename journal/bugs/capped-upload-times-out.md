# A client timed out during a steady upload

Case `capped_upload_times_out`, found by an independent test of the clients' networks.

**Symptom.** With `--max-bandwidth 0.2`, a client departed for `no_progress` and lost its samples.

**Cause.** Only a complete reply counted as progress.

**Fix.** A heartbeat interval in which a reply keeps arriving does not count toward the timeout. One in which a message
ends does, so repeated invalid replies still time out.

**Test.** `test_only_an_unfinished_upload_is_no_lack_of_progress` in tests/replica/gateway/test_gateway.py.

**Cost.** None.
