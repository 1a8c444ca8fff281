# A pause restarted every departure timeout

**Case:** `waits pause`, found by a review of the waits. A dead client never departed if the run was paused more often than its timeout, which is 24 hours with a row store.

**Cause.** Each tick of a pause replaced the timers.

**Fix.** A pause suspends them like the off hours. It also discards the open requests, so a client's next contact restarts its wait. With an 18 s timeout and periods of about 8 s, a dead client departed in the third on real processes.

Rejected: continuing the wait of a connected client. One that was late in a slow pass, or was repaired during the pause, would have departed while it repeated that pass.

**Cost.** A client that was silent before the pause has only the rest of its timeout afterwards. One that hangs but stays connected still gets a new timeout with each pause.

**Tests.** `test_dead_client_departs_although_the_run_pauses_more_often_than_its_timeout`, `test_pause_of_the_run_suspends_the_timers_until_a_contact`.
