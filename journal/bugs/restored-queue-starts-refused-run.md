# A restored queue started a run that the clients refused

Case: `restored_queue_starts_run_that_clients_refuse`. Found by an independent test of the operator's tools.

**Symptom.** A queued run that had run since the backup started again with its id, and held the queue for ever.

**Cause.** The queue ignored the chain heads with which the clients connect.

**Fix.** The leader deletes a queued run of which a client has a commit, and logs why. Only valid certificates count: an independent test noted that the first fix also trusted a revoked one's chain heads.

**Rejected.** A new id for the same entry would repeat its sample order, which the clients refuse too.

**Cost.** The operator queues that run again. If none of its clients has connected when its turn comes, it still starts, and needs `gpsl run stop`.

**Test.** `test_restored_queue_omits_a_run_of_which_a_client_has_commits`, `test_chain_heads_of_an_invalid_certificate_delete_no_queued_run`.
