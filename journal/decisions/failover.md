# The commit gap at a failover

The election is the small part: a new leader sends its first request 0.1 s after a kill and 0.45 s after a pause or
partition. The first commit then took another 1.1 to 1.6 s on a loaded machine, against 0.5 s of round trips and
training. A new attempt opened all 16 windows at once: 14,000 requests with 250 MB of weights, ahead of the first
window's backward pass. On a real 1 Gbit/s link that burst also dropped heartbeats, and caused an election at 2 of 3
run starts (`separate-machines.md`).

## On one machine

`failover.toml` shortened to 12,000 steps, three alternating runs. Gaps in seconds.

| Design | Kill | Pause | Partition |
| --- | --- | --- | --- |
| All windows at once | 0.68, 0.66, 0.71 | 1.15, 1.05, 1.11 | 1.12, 1.10, 1.04 |
| One more window each 0.1 s of a new attempt (6817a0e) | 0.54, 0.54, 0.60 | 0.90, 0.89, 0.91 | 1.09, 0.97, 0.88 |
| **Wait while over 16 MiB of requests are unanswered** (be8c0c8) | 0.61, 0.65, 0.66 | 0.98, 1.05, 0.94 | 0.98, 1.00, 0.98 |

Wrong guess: the first measurement of pacing, 1.2 to 2.0 s before and 0.7 to 1.0 s after, overstated it. Those two
runs met different loads. On a quiet machine it gains about 0.1 s.

The timer is 0.07 s better here, but the byte rule is kept. It also covers the same burst after a long stall, adapts
to the link, and never slows a small run.

## The shortened workload hid a second cause

The full `failover.toml` fires its faults at steps 10,000, 20,000 and 30,000, which are also checkpoints. The new
leader found a checkpoint without an evaluation and ran it first. It now waits 5 s. Three seeds each, not alternated:

| | Kill | Pause | Partition |
| --- | --- | --- | --- |
| Evaluation at once | 0.98, 0.94, 0.80 | 1.78, 2.07, 1.64 | 1.68, 1.91, 1.77 |
| **After 5 s** (b9eb499) | 0.73, 0.69, 0.63 | 1.17, 1.09, 1.10 | 1.19, 1.21, 1.09 |

The runs on separate machines below, and the one under stalls, predate this change.

## On 40 machines

1,000 clients, round trips of 10 to 80 ms, and a leader whose link is near its limit. Single runs on different
clusters, so only large differences count.

| Design | Kill | Pause | Partition | Elections without a fault |
| --- | --- | --- | --- | --- |
| All at once | 2.23, 2.01 | 4.42, 2.70 | 2.69 | 2 of 3 starts |
| Timer | 0.87, 1.33 | 1.34, 2.08 | 1.29, 1.57 | 0 of 3 |
| **Byte rule** (e9ec119) | 2.10, 1.14 | 1.72, 1.94 | 1.47, 1.34 | 0 of 1 |
| Byte rule, with answered requests counted until the first commit | see below | 1.98, 2.49 | 1.71, 1.58 | 0 of 1 |

The last variant shortened the time from the first request to the commit from a median of 0.96 s to 0.85 s, within
the noise, and is not kept. Each replica counted 4,000 to 7,000 TCP retransmission timeouts, which are the likely
remainder. In its two kills the test script killed the successor as well, because the election is faster than the
script's check for the leader. Those gaps, 7.3 and 8.8 s, are the cost of restarting two of three replicas.

## Release 0.2.0 against 0.1.0

`workloads/failover.toml` on three 8-core machines, one seed each, 0.2.0 first. The simulated clients saturate the cores.

| Release | Kill | Pause | Partition | Steps/s |
| --- | --- | --- | --- | --- |
| 0.1.0 | 1.14, 1.07, 0.82 | 1.94, 2.39, 1.96 | 2.37, 2.40, 2.13 | 430, 453, 433 |
| 0.2.0 | 1.46, 1.33, 1.67 | 1.40, 1.34, 1.32 | 2.02, 1.66, 2.10 | 288, 335, 373 |

So a CPU-bound run with short windows is 14 to 33% slower than it was. A client host's profile has no dominant function: masking and
its fixed-point encoding take 12%. The run of 10,000 clients is now bound by the hosts too: 1,088 s on a shared machine, against
983 s for 0.1.0 on another day.
