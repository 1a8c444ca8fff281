# A second host with an incomplete copy dropped samples

Case: `second_host_drops_samples`. Found by an independent test of the sampling.

**Symptom.** The first host was disconnected for 6 s. A second one with the same bundle took the session, and the 20
files that it lacked were dropped as unreadable.

**Cause.** A process gave way only if its sample list differed.

**Fix.** While a client has two processes, a sample is dropped only after both have failed to read it, and the one that
fails first gives way. After a refused process has taken over, the other counts as existing for `departure_timeout_s`.

**Cost.** A client that restarts while its old session is still open looks the same, so an unreadable sample in the next
`departure_timeout_s` waits for the rest of that time.

**Limit.** A new leader learns of the second process only when both have tried to join it.

**Tests.** The last two in tests/replica/coordinator/test_session_arbiter.py.
