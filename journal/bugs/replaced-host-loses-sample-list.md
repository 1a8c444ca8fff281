# A replaced host saved no sample list

`replaced_host_loses_sample_list`, found by an independent test of sampling. `audit --sample-id` failed, and one appended row
dropped the client at its next restart.

**Cause.** Without the old salt, no file could have the committed digest.

**Fix.** Format 3 binds the rebuilt ids to that digest with a checksum. It is written once the content probes match. A list
with a read error is rebuilt like a missing one.

**Test.** tests/client/test_local_state.py. **Cost.** None.
