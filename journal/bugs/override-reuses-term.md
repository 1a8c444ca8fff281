# A replica with another history joined and led

**Case:** `override_reuses_term`, found by an independent test of the consensus. After `override-recovery`, the replica with the lost entries
returned as a healthy follower, won an election and ruined the other logs.

**Cause.** Raft identifies an entry by term and index. That fails once a term can have two leaders: after an override, after a restore of all replicas, and across clusters.

**Fix.** Each entry has its leader's random nonce, which is part of every position. Detection alone was not enough:

- A vote or an acknowledgement counts only if the receiver has the sender's last committed entry. This also stops a replica that was
  paused or partitioned during the override, and so never recovers.
- Recovery ignores a conflicting log, so the majority restarts beside it, and completes only with a majority without conflict.
- A rejoin entry was compared by index only, which any longer log satisfied.
- A replica that a majority has excluded tells empty replicas not to copy it.
- Entries of 0.3.0 have no nonce, so a replica with only those sends the checksum of its last committed payload. Logs that 0.3.0 has
  already merged end alike, and stay undetected.
- A conflict, or a second leader of a term, was an assertion that ended the intact replica.

**Rejected.** Skipping terms at an override does nothing for a restore, which no replica can see. A hash chain over the entries needs a
disk read for each comparison at an old index; a nonce for each term stays in memory.

**Tests.** `tests/consensus/test_histories.py`, and `run_history_seed`. The vote rule masked planted bugs, so the simulation's checker
now checks Leader Completeness, the intersection of consecutive quorums, and that one history never conflicts.

**Cost.** 10 bytes an entry. Log record version 3, metadata version 4, peer protocol 5.
