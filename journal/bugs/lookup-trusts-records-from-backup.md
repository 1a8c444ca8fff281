# The lookup denied uses that a restored backup lacked

No case. Found by an independent test of [the state loss fix](lookup-denies-use-after-state-loss.md), and reproduced on real processes.

**Symptom.** A client's state was restored to step 2 after step 18. For the samples of the steps between, `gpsl audit --sample-id` gave the answer for an unused one.

**Cause.** The restored client fetches the whole chain and numbers its files on, so nothing local shows the gap.

**Fix.** The ledger's state keeps each client's last used window. Each session sends it, for the last two runs that have one, and the client writes the marker `used-window-N` once.
A marker without its record makes the answer "unknown". That also covers a file that is cut at the end of a record.

**Cost.** One `np.unique` and one dictionary update for each commit with a backward phase, and one integer for each client and run in a snapshot. Clients of 0.5.0 ignore the message.

**Rejected.** Gaps in the positions also arise from departures and substitutes. A check by the client would read all its records at each start.

**Open.** Before the restored client has connected, the lookup still denies the use.

**Test.** `test_records_from_a_backup_make_the_use_unknown` and `test_new_session_names_the_last_window_with_the_clients_samples`.
