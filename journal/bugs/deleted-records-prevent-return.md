# Deleted records prevented a return

`deleted_records_prevent_return`, found by an independent test of sampling. Every session failed with FileNotFoundError.

**Cause.** The run's directory was created once for each process, and later records went to unlinked files.

**Fix.** Before each write, a missing directory is created again with the chain, and a warning is logged.

**Test.** tests/client/test_local_state.py. **Cost.** Two `stat` calls for each record.
