# Unreadable upload records hid a follower's rows

Case `unreadable_upload_records_skip_recheck`, found by an independent test of the row store.

**Symptom.** After one I/O error, a client never compared the rows that only a follower held, and a deleted sample trained.

**Cause.** The records counted as read before the read.

**Fix.** Each recheck repeats a failed read. Meanwhile the client cannot tell what it has uploaded, so it withdraws each uncommitted epoch once as a whole.

**Cost.** Not measured. Those rows are uploaded again, as the leader's already were.

**Test.** tests/client/test_recheck.py, for a transient and a lasting error.
