# `gpsl plan` models prefetch, compares three recipes, and answers sooner

## The model of prefetch

| Option | Result |
| --- | --- |
| Ticks of time, each of which advances every upload | Not used. A tick can advance the trainer by one store at most, so a small store needs millions of ticks. |
| The window model with a depth that fills the store | Not used. It tests for a stall only when work starts, and it adds outages afterwards as if each cost a timeout. |
| **Slices of progress**, up to 16 for each store | A client's upload pauses during each absence. The cost depends on the run's length in stores, and not on its duration. |

The first version simulated 1,024 slices and scaled the time. With a small store, that either missed a single outage or counted it five times. It now takes
fewer slices for each store first, and extrapolates only beyond 2,700 stores or 14 days.

Expected drops follow from the modelled departures: a client's missed samples count if they exceed the limits of a return.

## Against runs

Single runs of `gpsl simulate` on a loaded machine. No run with 900 clients was compared.

| Workload | Plan | Run |
| --- | --- | --- |
| 10 clients at 4 x 2, with off periods, one timeout and a failover, which the plan omits | 54 s, 1,788 samples dropped | 67 s, 1,548 |
| 30 frozen clients in two shifts of 10 s, with a store for an eighth of the rows | 70 s | 101 s |
| The same, with the first shift change after 6 s | 4.8 s | 101 s |

The model starts training at time 0, and takes no inventories. In the third run, start-up took longer than 6 s, so the run met the off periods that the model had finished before.

## Speed

A profile of the X-ray example for 900 clinics, with 4 trainer threads at a load of 35 to 60 on 32 cores, took 212 s.

| Part | Before | Change |
| --- | --- | --- |
| Seven server-side steps of 7 s | 78 s | A part of the batch is timed and scaled. 32 rows took 23 s, and gave 8.4 s a step instead of 6.8 s. That is too far off, so it is 64 rows unless `--step-ms` replaces the result. |
| Reconstruction | 48 s | Unchanged, but in a process of its own, and the forecast is printed before it ends. It still recovers 88% at `layer2`. |
| Ten runs of the timing model | 35 s | In forked processes |
| Imports and building the models | 20 s | None |

On a quiet machine of 32 cores, with the example's 16 trainer threads, three runs printed the forecast after 46, 45 and 45 s, and ended after 80, 76 and 77 s.
The comparison with 30b5bc1 failed, because that release lacks `--no-picture`. It also lacks the decoder.

The aim of 15 s was missed. The decoder's 1,200 steps alone take 25 to 30 s on one core. [Half of them lose 3 points, and threads failed on a busy machine](reconstruction-decoder.md).
Converting its maps to bfloat16 and channels-last once, and not in each step, removed a copy of 2.7 s, which was within the noise.

## Speed, second attempt

| Part, in a profile at a load of 60 to 90 | Before | Change |
| --- | --- | --- |
| The checks of a client and of the trainer | 31 s, and 15 s before the reconstructions | In a third process. The forecast does not wait for them, and the command still fails with their error. |
| Ten runs of the timing model | 82 core-seconds, mostly drawing stalls through weeks of model time | 22. A slow trainer gets as few as 200 simulated windows. |
| Server-side steps, and builds of the split model | 5 and 5 | 4 and 4 |
| The decoder | One thread | Four for large samples, under the trainer's wait policy. On that busy machine it took 72 s instead of 50 s, and did not collapse as before. |

One run on a quiet machine printed the forecast after 35 s and ended after 45 s, against 45 s and 77 s before. The aim of 15 s is still missed, and no part dominates any more.
Scaled from CPU times, the forecast spends about 7 s on three successive imports of PyTorch, timm and the decoders, 6 s on steps, 3 s on builds, 3 s on the
automatic schedule's 117,188 scheduler steps, and 5 s in two rounds of the timing model. Reaching 15 s needs these in parallel, and fewer builds.

## Start-up, and the calibration of a frozen half

The model now starts with the run. A client needs `startup_s` online before its first request, so the third run above meets its off periods. The calibration measures that time for a simulation.

A frozen half's calibration divided a period's CPU time by its trained rows, although the clients were uploading far ahead. It now subtracts a run of one step from a run of at least six windows,
whose `max_steps` ends the uploads too.

A client's upload also waits for its turn at the leader. Before, each client filled its part of the store at its own speed, and so never missed rows by going offline early.
