# A continued run reused borrowed samples

`continue_reuses_borrowed`, found by an independent test of sampling. After one insertion into a list without ids, over 200
samples were used twice and as many never.

**Cause.** A borrowed sample's old index was taken for its new one.

**Fix.** The client stores the fingerprints of the last step's head, and finds the samples again by content.
`Allocation.is_reordered` tells the leader and the audit, since a list of equal length has the same digest. Without the file,
the ledger's content probes must match, or the client refuses and names the cause.

**Test.** tests/client/test_sample_identity.py. **Cost.** One file for each client in a run's last step. Data without ids
that is replaced as a whole is refused for the borrowed epoch.
