# A wiped replica votes before it has the old log

## Problem

The log is never compacted. A wiped replica counted only once it had every entry and every referenced blob, so with three replicas a failover waited for that transfer.

## Options

| Option | Verdict |
| --- | --- |
| A faster refill | 302 MB took 24 s, of which the disk needs 1.2. But any rate leaves a wait that grows with the run. |
| Send the coordinator's snapshot and the chain | A second transfer protocol, only so that the wiped replica could lead. The other survivor can. |
| Always skip the old entries | A replica that has recovered permits the loss of the next disk, so three such steps would leave no copy. `test_backfill.py` loses the whole log that way. |
| **Skip only what a quorum of the others has just acknowledged** | Chosen. Each skipped entry and blob is then on a majority, as after its commit. A second wiped replica of three finds no such quorum, and fetches everything first. |

The design for the entries is from the [unreleased work](unreleased-speed-work.md). It had left the blobs out, and two holes:

- A change of the replicas could remove the holders. A replica with an incomplete log now does not count toward one.
- **A disk that was restored to a time when it had skipped entries recovered by polling**, although it had since been counted as a holder for another replica's skip.
  One copy was left. A skip from before the start now needs a fresh quorum of holders.

The second was found only because the simulation now counts the copies of every entry and blob, 80 times in each seed: seed 871110 of `run_backfill_seed`, one in 2,500.
The earlier check, that the cluster converges in the end, would have needed a further lost disk at that moment.

## Evidence

`python -m benchmarks.long_run --steps 500000`, one run each on a busy host: a wiped replica votes 1.8 s after its start, against 24.0 s. A failover right then took 0.8 s.

The simulation's `run_backfill_seed` has thresholds of 2 to 8 entries, with relays, replica changes, read errors and replaced hosts. It detects both planted bugs: a skip without holders, and a recovery without blobs.
After the last fix, 4,000 fresh seeds of it had no violation, nor had 1,000 of `run_staging_seed` and 500 of `run_seed`. With a threshold of 4, neither had 200 with discarded histories and 60 of the whole cluster.

## What still waits

With three replicas, a failover waits while the third is down or starts, and until the leader has committed its rejoin entry, which may be behind a state.
If the `checkpoint` file is destroyed during a backfill, the start repairs the gap batch by batch. Wiping that replica again is faster.
