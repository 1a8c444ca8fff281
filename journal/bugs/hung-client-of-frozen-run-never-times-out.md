# A hung client of a frozen run never timed out

**Case:** seed 7100119 of the cluster simulation, found by a sweep of fresh seeds. A window waited 200 s for a connected client that hung, with a 6 s timeout. It was not reproduced on real processes, because it needs a race of two messages.

**Cause.** The gateway passed a row request to the client's new session before the coordinator had learned of that session. The coordinator then forgot that the client owed those blocks. Reserved blocks that no client owes count as a fetch from a peer, whose time is excluded from the client's wait.

**Fix.** A client's open transfers outlast its sessions, until the gateway reports their end.

**Cost.** None.

**Test.** `test_hung_client_departs_if_its_row_request_precedes_the_report_of_its_session`.
