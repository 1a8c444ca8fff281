# A run paused for a clinic whose validation rows it was reading from the store

**Case:** `stored_validation_rows_pause_run_for_hours`, found by an independent test of the fixes of waits. The run paused at random evaluations for hours that never overlap, and `accept-loss` could list that clinic. No release had this bug.

**Cause.** A client counted as awaited while the store read its reply.

**Fix.** The status, the remedies and the check of the hours omit such a client.

**Test.** `test_client_whose_rows_are_stored_does_not_block_an_evaluation`.
**Cost**, not measured: none. A client still counts as awaited while a new leader fetches its rows from another replica.
