# A client never repeated a failed write of `replicas.json`

A lead from a review of the client's files. It had no case.

**Symptom.** After a replica change during a full disk, a restarted client would know only its bundle's replicas, and trust the removed ones.

**Cause.** The write's error was only logged, and later reports of the same set counted as no change.

**Fix.** The heartbeat timer repeats the write until it succeeds.

**Test.** `test_failed_write_is_repeated_and_logged_once`.

**Cost.** One write for each heartbeat while the disk fails.
