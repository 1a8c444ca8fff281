# 10,000 clients with automatic settings

## Problem

300 million samples at B = 2,048 should take 30 minutes under short stalls. The only figure was 39 minutes, on 8 saturated cores.

## Roofline

| Resource | Need |
| --- | --- |
| The trainer | 3.7 ms a step, or 9 minutes; 1.3 ms at the core's peak. Its matrix products take 3.1 of 4.2 ms in a profile, so no other operator is worth fusing. |
| Round trips and stalls | 11 minutes for a failed trial and the ramp |
| The simulated clients | 3.3 ms for each client and window of 100 samples: 12,700 CPU-seconds in 363 windows. Real clients have their own cores. |
| Gateways; coordinators | 3,600; 1,100 CPU-seconds |

So a simulation with a failed trial needs 5 core-hours, and 8 cores cannot do it in 30 minutes. The clients' profile is flat: no line has over 7%, and garbage collection has 4%.

## What was changed

**Wrong guess: that the trial would pass as on the reference.** It failed after 29% of the steps, with two different client-side updates. It now gets more rounds in a run of many samples.

| Change | Its share before | After |
| --- | --- | --- |
| A block is appended without copying the 28 million slots in flight | 13% of the leader's event loop during the trial | Not profiled again during a trial |
| A tick finds expired timers without a call for each client | 18 to 28% of that loop | 15% |
| A status ranks only the clients that it lists | 22% of the remaining work | Not profiled again |
| Optional evaluations become rarer beyond 2,000 clients | 7 s of the trainer in each minute | 7 s in 5 minutes |

None has a run of its own. The epoch took 1,652 s with the failed trial, and 863 s with the longer one, which passed.

## A measurement that failed

The first run took 23 minutes for the part that later took 6. Linux's autogroup scheduler gives each session one share, whatever its processes' nice values, so
the 24 client hosts got 4 cores on a busy machine.
