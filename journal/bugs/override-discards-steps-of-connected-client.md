# An override discarded steps that a connected client could prove

**Case:** `override_discards_steps_of_connected_client`, found by an independent test of the consensus. Both overrides exited with 0, and 15 confirmed steps became 5.

**Cause.** The command printed the same warning whether or not anything would be lost. No replica knew the clients' chains before it led.

**Fix.** A client's `Hello` has its last stored link. The command collects those, and each reachable replica's log and recorded commit index, and refuses if a proven commit is in no log.
It names the steps and the client. `--accept-loss` must repeat exactly that loss, and the replica logs it with the operator's name.
Entries whose commit a follower has not learned count as present if their chain hash is the client's. Otherwise the commonest override, after a leader's death under load, would report a false loss.

**Not done.** Clients of 0.5.0 and offline ones report nothing. The check is the command's, at one moment: the replica does not repeat it before it votes.

**Tests.** `tests/deployment/test_recovery_override.py`.

**Cost (not measured).** The command waits until each recovering replica has run for 10 s. A client reads two links of each stored run when it connects. The protocol gains one field of `Hello` and one operator request.

**Failed attempt.** The first version counted every log that the operator reaches. If only the peer link is cut, that replica's log hid the loss. Only the logs that the overridden replica reaches count now.

An independent test of the fix found three more gaps: an earlier run counted as complete although it can be continued, a run without steps counted as present, and the client chose its last run by file times.
A client now reports each of its runs, and each is compared by its step count. So a run whose loss was accepted is named again by later overrides, while a client keeps its records.
