# Errors of a replica's host had effects beyond it

These were leads of independent tests of the storage and the consensus, without a case on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A failed read of a model state ended each new leader | Only a restart verified the blob | The leader has it verified, and retries after 2 s | `test_new_leader_retries_a_failed_read_of_the_state` |
| Failing chain writes dropped healthy clients | Their requests were held back while their timers ran | The timers stop | `test_failing_chain_writes_time_out_no_client` |
| A follower that could not load the Task won an election and paused the run | The pause preceded the handover | It waits 10 s for a ready follower | `test_elected_follower_without_the_task_hands_over_instead_of_pausing` |
| A read-only or failing disk at the start ended the replica | Only a full disk was retried | EROFS and EIO are retried too | `test_a_start_waits_for_a_failing_disk` |
| Replicas with room for a few states stayed stuck on their own blobs | A write that could not fit blocked the election whose commits would free space | Entries that were never acknowledged are given up after 25 election timeouts | `test_uncommitted_blobs_that_fill_every_disk_do_not_stop_the_cluster` |
| Attempt numbers, and so masks, repeated after a restore of all replicas | They followed from the term alone | They start at an offset from the term's nonce | `test_a_repeated_term_repeats_no_attempt` |
| A starting replica could serve log records to a removed one | It answered before it had read the replica set | It answers only after the load | `test_a_starting_replica_serves_no_record_to_a_removed_one` |

**Cost.** If no replica can load the Task of a run in progress, the run pauses 10 s later.
