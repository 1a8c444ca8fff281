# A replaced host voted again, and confirmed steps were lost

**Case:** `replaced_replica_host_loses_commits`, found by an independent test of the consensus. A replica's host was suspended and replaced. When it resumed, it elected a lagging replica, and 15 confirmed steps became 5.

**Cause.** Recovery ran only when a process started, and a peer was identified only by its certificate. A resumed process is a rolled-back disk that skips recovery.

**Fix.** Crash vectors (`consensus/recovery/fence.py`). Each recovery begins an incarnation, and every Raft message has the latest known one of each replica. A message of an earlier one is dropped, a candidate discards its votes,
and the superseded process recovers again. A recovery ends only when a quorum has the incarnation in the new file `incarnations`.

**Rejected.** An incarnation in `Keepalive` alone: with 5 replicas a rejoin can bypass a replica, which then counts the old host's vote together with that of one that knows better.
Storing it on all polled replicas: one full disk would block every recovery. Stopping a superseded process for good: a delayed request of a dead process would then stop a live one.

**Failed attempts.** The first version lost an `override-recovery` when a wiped replica had to raise its incarnation. It also reset a leader's match index on hearsay, which is not needed: that leader is polled, or appends the rejoin entry.

**Tests.** `tests/consensus/test_fence.py` has a counterexample for each rule. `run_host_seed` found no violation in 1,500 fresh seeds. Without the fence, 40 of 300 seeds violated safety: 28 with 3 replicas, and 12 with 5.

**Cost (not measured).** About 12 bytes a replica in each Raft message, one small file write on every replica for each start, and a further round trip for an empty disk. The peer protocol has version 6.
A replica that returns with a discarded history can make the others recover once more.
