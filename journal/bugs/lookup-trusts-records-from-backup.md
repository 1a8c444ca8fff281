# The lookup denied uses that a restored backup lacked

No case. Found by an independent test of [the state loss fix](lookup-denies-use-after-state-loss.md), and reproduced on real processes.

**Symptom.** A client's state was restored to step 2 after step 18. For the samples of the steps between, `gpsl audit --sample-id` gave the answer for an unused one.

**Cause.** The restored client fetches the whole chain and numbers its files on, so nothing local shows the gap.

**Fix.** The ledger's state keeps each client's last used window, with its attempt. Each session sends it, for the last two runs that have one, and the client writes the marker `used-window-N-A` once.
A marker without its record makes the answer "unknown". That also covers a file that is cut at the end of a record.
For rows from the store, the state keeps a lower bound of the last used rank. The client looks for it in its upload records before it uploads again, and otherwise writes `lost-records`.

**Failed attempt.** The first fix covered neither stored rows nor a discarded attempt of the marked window. An independent test showed that in `lookup_omits_stored_epochs_after_backup`,
`lookup_denies_use_after_backup_before_first_upload` and `lookup_denies_use_after_backup_with_discarded_attempt`.

**Cost.** A client with stored rows reads its upload records once at each start. One `np.unique` and one dictionary update for each commit with a backward phase, a pass over the clients for each other commit, and up to four integers for each client and run in a snapshot. Clients of 0.5.0 ignore the message.

**Rejected.** Gaps in the positions also arise from departures and substitutes. A check by the client would read all its records at each start.

**Open.** Before the restored client has connected, the lookup still denies the use. So it does for a backup that lacks only the stored rows of about one step.

**Test.** `test_records_from_a_backup_make_the_use_unknown` and `test_new_session_names_the_last_window_with_the_clients_samples`.
