# After a power loss, the lookup reported a dropped sample as used

Case `power_loss_reports_dropped_sample_as_used`, found by an independent test of the clients.

**Symptom.** A dropped client received the chain and its withdrawal, and lost power a second later. `gpsl audit --sample-id` then named a step that lacked the sample.

**Cause.** The links were synced, but the withdrawal's directory entry was not.
A new session also got its links from the gateway before the coordinator sent the withdrawals, so a client could stop between the two.

**Fix.** `write_invalidated_range` syncs the directory. The gateways hold the committed withdrawals (`MembershipUpdate`), and send them before any later link.
A client that cannot write one accepts no further link in that session.

**Test.** `test_withdrawal_is_durable`, and `test_links_without_their_withdrawal_show_no_use`, which stops the client after each message of a gateway.

**Cost.** One directory sync for each withdrawal in each session, twice where the coordinator repeats it, and each commit compares the ranges of the clients that have left. Not measured.

**Failed attempt.** A separate message to the gateways, in place of the coordinator's own sends, changed the schedule of every seeded simulation. The update now travels with the links.
