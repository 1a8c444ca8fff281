# Appended rows postponed a withdrawal indefinitely

Case `appended_rows_postpone_withdrawal`, found by an independent test of the labels file's updates. No release had this wait.

**Symptom.** A clinic saved `labels.csv` in place, with a removed row and corrections, and its archive appended a row every 15 s. After 75 s the removed row trained, and all 140 later labels were obsolete.

**Cause.** Each new version restarted the 30 s that a removal in place waits.

**Fix.** A longer file that lacks the same rows keeps the deadline. The client also reads a file that was changed in place at each heartbeat, without applying it.

**Failed attempt.** The first rule alone left the case failing: a paused run sent no request, so the client first saw the file 3 s after its last append.

**Cost.** One `stat` for each open epoch and heartbeat. An idle client parses a file that changes in place at most once for each heartbeat.

**Test.** `test_append_restarts_the_wait_only_if_it_restores_a_row` in tests/data/test_labels_file.py.

## A periodic export

Case `repeated_export_postpones_corrections`, found by an independent test of the clients. An export of the same content every 15 s still restarted the wait, because the file had not grown.
Now every version that lacks the same rows keeps the deadline. The cost: an export that stalls at the same row each time that the client reads it counts as one long pause.
The test is `test_repeated_export_restarts_the_wait_only_if_it_lacks_other_rows`.
