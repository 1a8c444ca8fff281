# Streaming a state, and relaying it through all followers

## Problem

On separate machines, a follower got a state of 300 MB at 0.6 Gbit/s, where a plain stream carried 1.2 to 2.1. The leader sent each state once to each
follower, only after the previous one was durable, and read it back and hashed it for each. A follower held a whole state in memory, and freeing it paused
its event loop for up to 0.66 s, more than the check-quorum timeout.

## Roofline

One core of this host encrypts and sends 0.7 GB/s, hashes 1.6 GB/s and writes 0.7 GB/s. So a link of 1.2 to 4 Gbit/s is the limit, if those stages overlap.
The state has to leave the leader once. Sent directly, it leaves twice before five replicas can commit, and four times in all.

## Options

`python -m benchmarks.replication` runs real consensus processes on one host, behind a proxy that limits each replica's uplink. It kills the leader as a state
commits, which is the worst moment, and times the successor's first state. These runs have 300 MB, 1.2 Gbit/s and round trips of 30 ms, where plain TLS streams take 2.05 s.
The host was busy (a load of 30 to 55 on 32 cores). The last two rows are the ranges of three alternated runs, and the first has two earlier ones.

| Seconds | 3 replicas: commit | All copies | Failover | 5 replicas: commit | All copies | Failover |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0: one blob, to all followers at once | 4.1, 4.9 | 4.6, 4.9 | 2.6, 5.7 | 6.3, 8.1 | 8.3, 8.7 | 6.0, 11.3 |
| Directly, the fastest quorum first | 2.27 | 4.1 | 4.2 to 4.3 | 4.3 to 4.4 | 8.1 | 6.9 |
| **Each blob to one follower, which relays it** | 2.15 to 2.20 | 2.2 | 2.2 to 2.4 | 2.6 to 2.7 | 2.6 to 2.8 | 2.5 to 2.7 |

The direct design is `experiments/direct_replication/changes.patch`, which applies to 42b2e07d. It measured each follower's rate, and throttled those outside the quorum.
On three replicas it commits as fast. But the third is then a whole state behind, and a failover at that time sends two states.
On separate machines under load, 1 GB on five replicas committed in 10.4 s directly, and in 7.5 s with the relay.

A chain through one follower was not built. It sends as few bytes from the leader, but runs at the rate of its slowest link, and needs an order and its repair.
With one blob at a time to whichever follower is idle, a slow follower takes few, and nothing has to be measured.

**The relay's cost.** A follower uses the same CPU time as before, and the leader 35 to 60% less. But a blob that a slow or dead follower has taken costs a timeout of 0.4 s, and is then sent again.
With links between the followers of a fortieth of the leader's rate, the simulation bounds a commit at 2.5 times a direct one. And the last blob's second hop adds 0.3 s at 1.2 Gbit/s on five replicas.

## On an idle host

32 cores and one disk for all replicas. The ranges are of three alternated runs.

| | Limit | 0.6.0 | Now |
| --- | --- | --- | --- |
| 1 GB, 5 replicas, uplinks of 4 Gbit/s and streams of 2: commit | 2.1 s | 8.1 to 8.6 | 3.5 to 3.8 |
| The same: from a kill to the next state's commit | 2.1 s | 6.2 to 7.0 | 4.5 to 6.2 |
| The same: a follower's peak memory; the longest pause of an event loop | | 1,250 MB; 0.18 s | 460 MB; 0.13 s |
| 300 MB, 3 replicas, no limit: commit | 0.2 to 0.3 s, the disk | 0.80 to 1.76 | 0.78 to 0.93 |
| 10 kB, 3 replicas: commit | | 2.0 to 2.2 ms | 2.0 to 2.4 |

**Above about 3 Gbit/s, the commit is not within twice its limit.** A follower takes 4 s of CPU time for each GB, and an earlier profile had over half of that in its event loop: TLS, copies and waking other threads.
TLS on several threads is the next step. One run with 4 GB did not end within the 70 s that it was given, so that size has no figure.

## What each change gained

300 MB on three replicas without a limit, one run each, on the busy host:

| Change | Before | After |
| --- | --- | --- |
| The heap keeps freed chunks (256 MiB in this run, 64 now), instead of faulting them in again | 0.80 s | 0.55 s |
| A lane holds one waiting job for a blob, not one for each megabyte | A follower's peak: 386 MB, and 825 at 1 GB | 145 and 195 MB |
| A blob of 32 MiB or more is a mapping that another thread frees (600 MB in one blob) | Longest pause 0.34 s | 0.13 s |
| Four connections for each peer, each limited to 100 Mbit/s (130 MB to one follower) | 10.4 s at best, computed | 2.7 s |

On separate machines, one stream had got 0.66 to 1.0 Gbit/s where four got 1.5.

## Counting a follower that lacks a blob

A follower used to count only while it held every referenced blob. So a new leader could not commit even its empty entry before a lagging follower had the last state.
That is unnecessary: the quorum that committed a blob still has it. A follower now needs only the blobs of the uncommitted entries that it acknowledges, except while the replicas change.

## Mistakes

- The first rate estimate assumed 1 Gbit/s for an untried follower. On slower links, the followers then took turns, and a commit took 1.9 times its limit.
- A follower waited the full timeout for each held entry in turn. After a few lost blobs, it fell behind for good. Seeds 7036 and 7165 of `run_staging_seed` found that.
- A follower that lacked any blob was left out of the relay. After a failover, the new leader then sent its first state twice (4.5 s instead of 2.5).
- On separate machines, a restarted replica fetched the old and the new state from the leader while the only voter waited for its copy: up to 10 s for a commit. And the
  leader stepped down twice, when its heartbeats stopped for 0.8 s just as that replica connected. TCP's retransmission timeout is the likely cause, which no trace confirmed.
