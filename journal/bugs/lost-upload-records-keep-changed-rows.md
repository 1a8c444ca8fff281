# A client without its upload records left a follower's rows in place

A known issue, found by a review of [the fix for unreadable records](unreadable-upload-records-skip-recheck.md).

**Symptom.** The client withdrew the rows that the leader held. A deleted or relabelled sample that only a follower held still trained.

**Cause.** Missing records looked like those of a client that had uploaded nothing.

**Fix.** A member that finds no records of the run creates the file `lost-uploads`. It withdraws each epoch of the leader's next progress report as a whole, and deletes the file once all are confirmed.

Withdrawing whenever no upload record exists was rejected: each client that restarts before its first upload would upload twice.

**Cost.** Those rows are uploaded again. Records from a backup, or deleted `uploads-*` files alone, still go unnoticed (`xfail`).

**Test.** `test_lost_upload_records_withdraw_the_rows_of_a_follower_once` in tests/client/test_lost_state.py. On real processes (`lost_uploads`), the client withdrew its epoch once, and the run finished.
