# An unreadable record file kept a client from starting

`unreadable_old_record_stops_client`, found by an independent test with disk faults. After a read error in a finished run's record
file, the client exited at every start with "cannot use directory None".

**Cause.** The check that the records directory belongs to this client reads every file's header, and any `OSError` was fatal.

**Fix.** The check logs the file's path and skips it. The readable files still identify the directory's client.

**Test.** `test_unreadable_record_file_is_named_and_skipped` in tests/client/test_local_state.py. **Cost.** None.
