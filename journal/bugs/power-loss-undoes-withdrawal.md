# After a power loss, the lookup reported a dropped sample as used

Case `power_loss_reports_dropped_sample_as_used`, found by an independent test of the clients.

**Symptom.** A dropped client received the chain and its withdrawal, and lost power a second later. `gpsl audit --sample-id` then named a step that lacked the sample.

**Cause.** The links were synced, but the withdrawal's directory entry was not.

**Fix.** `write_invalidated_range` syncs the directory.

**Test.** `test_withdrawal_is_durable`.

**Cost.** One directory sync for each withdrawal in each session. Not measured.

**Open.** A new session gets its links from the gateway before the coordinator sends the withdrawals. A client that stops between the two, and does not connect again in that run, still reports the use.
A fix needs the withdrawals in the announcement, and was not attempted. Test: `test_links_without_their_withdrawal_show_no_use`.
