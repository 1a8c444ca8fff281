# A client that was offline at a run's end never learned which rows had trained

No case. Found by a review of the journal, and reproduced on real processes.

**Symptom.** A client uploaded its rows and went offline. The run finished, and another started. `gpsl audit --sample-id` said "a later step may have used it" for ever.

**Cause.** Only the current run's leader sent progress reports.

**Fix.** When a run with stored windows is succeeded, the state keeps each member's final report. Each later session sends it, and the client appends it to that run's records.

**Cost.** One report for each client in a snapshot, and in each session. The client still lacks that run's last chain links.

**Test.** `test_client_that_was_offline_at_the_end_of_a_run_learns_of_its_use_in_the_next`.
