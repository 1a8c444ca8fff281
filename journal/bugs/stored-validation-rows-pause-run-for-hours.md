# A run paused for a clinic whose validation rows it was reading from the store

**Case:** `stored_validation_rows_pause_run_for_hours`, found by an independent test of the fixes of waits. The run paused at random evaluations for hours that never overlap, and `accept-loss` could list that clinic. No release had this bug.

**Cause.** A client counted as awaited while the store read its reply.

**Fix.** The status, the remedies and the check of the hours omit such a client. They also omit one whose training or validation rows a new leader is fetching from another replica.

**Test.** `test_client_whose_rows_are_stored_does_not_block_an_evaluation`, and `test_client_is_not_awaited_while_a_new_leader_fetches_its_rows`.
**Cost**, not measured: none. An evaluation's timeout still runs during such a fetch.
