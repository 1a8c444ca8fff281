# A schedule that changes during a run

## Problem

The window length and the depth were fixed at initialization, so nothing could react to a measurement, and a frozen
client half still ran a backward phase. P6 rules out the obvious design, in which the leader applies the newest
schedule when it opens a window: which commit is the newest at that moment depends on timing, and differs again
after a failover.

## Decision

The replicated state plans the windows. After each commit it tops a queue up to the current depth, each entry with
the current length, kind and newest weights version. With a constant schedule this is the old rule, version
w + 1 − depth, so old ledgers need no special case, and an old snapshot's queue is computed when it is read.

Rejected without building: a schedule that takes effect at a stated future window. A deeper pipeline would then
need weight versions that have already been released, or a second rule for them.

A window without a backward phase passes through the same phases with nobody awaited, so there is one engine and
the commits stay in order. Gateways omit weights that the session's previous request carried.

## Measurements

The reference population with a frozen client half, 256 × 64, 60,000 steps, 8 client hosts, on a busy shared
machine: 841 steps/s. CPU time for each step: trainer 630 µs, coordinator 310 µs, busiest gateway 100 µs, all client
hosts 2,400 µs.

The guess that a depth of 50 hides the stalls was wrong. 16,384 prefetched steps last 7 to 10 s, and three stalls of
15 to 26 s stopped the trainer in that run. Covering 30 s takes about 75,000 steps, so only memory limits the depth.

Half that population, with the automatic 256 × 229 and tensors in shared memory, on an overloaded machine: 58,595 steps
at 1,001 steps/s, and no commit gap above 1.41 s, the boundary step included. The trainer was the limit with 689 µs a
step. The coordinator took 121 µs, the busiest of 4 gateways 120 µs and the busiest of 12 hosts 231 µs, so each has
the capacity for over 4,000 steps/s.

## The boundary step

Its inventory round already overlaps the last windows. Its head may not be drawn before every full step has
committed, so its forward pass cannot be prefetched. Prefetching only the tail would still leave about 100 of 167
clients to wait for, and was not built. If the client layers have finished, it has one round trip instead of two.

On the reference's stall traces (8 seeds, 4,000 draws), that round trip takes 1.5 s on average, 0.4 s in the median, and over 7 s in 5% of the
epochs. With a backward phase the mean is 2.0 s, and with a prefetched tail it would be 1.0 s. Nothing else can overlap under the sampling rule,
and dropping the backward phase would make an exact run inexact. So half a second an epoch is left.

## The burst after a stall

The reference without stalls at 523 x 8, with its largest client paused for 8 s, four times. From the last gradient to the next forward request
takes 120 to 170 ms: the coordinator proposes and then applies up to 7 commits, and each time selects the window's 134,000 samples again, in 6 ms.
In the next 3.5 s the trainer was idle for 0, 0, 0.6 and 0.7 s, as the client hosts caught up. A shortcut in the selection for a pool without
departures gained a tenth of its time, and was dropped. The burst costs an epoch about 0.1 s a round in the coordinator.

## What went wrong

- The leader kept the weights that the committed or the proposed state listed. When the depth shrank while several
  commits were pending, a state between the two listed a version that neither did, and the leader failed on a
  lookup. The first 150 seeds of the cluster simulation missed it. Every window that is still to open is planned in
  the proposed state, so that state's versions are enough.
- An ETA from the current step rate started at 16 hours for a run of 10 minutes. The time of a round through the
  clients changes much less than the step rate, so the ETA counts rounds.
