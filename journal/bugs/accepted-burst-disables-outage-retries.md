# `accept-loss` dropped more than the status had shown

**Case:** `accepted_burst_disables_outage_retries`, found by an independent test of the fixes of waits. After `accept-loss` for 20 deleted files, an outage of 8 s dropped about 650 healthy samples. No release had this bug.
The same test read that the command could drop a client that had been absent for 1 s, and that a healthy evaluation of over 10 s got a remedy.

**Cause.** Ending a retry used the drop guard's acceptance, which covers all of a client's samples until the epoch ends. The remedy's 10 s were the age of the whole wait.

**Fix.** The command does what the timeout would do to the reports that the status lists, so later bursts are retried and the guard still applies.
Each absence and each report must itself be 10 s old. An evaluation's wait counts from its last progress, and connected clients without a problem get a remedy only after 60 s.

**Test.** `test_remedy_choice.py`, and `test_accept_loss_ends_the_retries_of_unreadable_samples`.
**Cost**, not measured: a burst above the guard's limit needs a second `accept-loss`, and a failover before the drop may need another. While a second process may have the samples, each report needs its own.
