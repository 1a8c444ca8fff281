# A restart on a slow link counted as a second host

Case: `restart_on_slow_link_holds_unreadable_sample`. Found by an independent test of paced links.

**Symptom.** One corrupt sample then held a run with a row store for 24 hours, because the other process might have it.

**Cause.** The exited process's buffered bytes still arrived when its successor joined.

**Fix.** The upper bits of the process id identify the locked state directory on the running host. A process with equal bits replaces the session at once.

**Rejected.** A shorter wait for the other process: a real second host could then drop a sample that the first one can read.

**Cost.** None. Clients of 0.5.0, and a restart with a reboot inside the silence limit, still count as a second host.

**Test.** `test_restart_on_the_same_state_directory_is_no_second_process` in tests/replica/coordinator/test_session_arbiter.py.
