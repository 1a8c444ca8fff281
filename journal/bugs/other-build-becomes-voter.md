# A replica with another build became a voter

**Case:** `other_build_becomes_voter`, found by an independent test of the consensus. A change completed before the added replica had loaded the Task, and nothing trained.

**Cause.** The consensus process started as ready, and so was a coordinator that had not yet applied the run's start.

**Fix.** A health report states the applied index. An added replica is ready only by a report that covers the log with which it recovered.

**Test.** `test_an_added_replica_votes_only_once_its_application_is_ready_for_the_current_state`. **Cost.** A change waits for the ledger's replay and the Task's load.
