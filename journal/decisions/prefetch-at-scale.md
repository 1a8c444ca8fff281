# Prefetch with thousands of clients

## Problem

On a quiet machine of 32 cores, the leader's coordinator was busy all the time in each of three workloads. With 3,000 clients, the rate fell from
1,300 to 300 steps/s at the step from which the store reached the epoch's end. All clients then report their next inventory, and each adds about 10 targets for its head.

| Share of the coordinator's time | `availability.toml` | `shifts.toml` |
| --- | --- | --- |
| Asking which blocks a peer could supply, for targets that were stored already | 30% | 6% |
| Planning every client's targets after each tick with a commit | 6% | 24% |
| Pruning every stream in each such tick | 11% | 6% |

## Changes

| Change | Reason |
| --- | --- |
| A plan is a few arrays, and a client's targets are computed when it may get a request | Most clients need nothing at most times |
| All clients are checked when 1/32 of the lead has committed, and 128 in each tick otherwise | A client is asked again only after 1/8 of its lead anyway |
| A reserved target is passed over before any peer is considered | The first row of the table |
| Pruning waits one tick for each 1,000 streams | It also divides the punched holes, which took a fifth of a disk thread at 80 steps/s |
| The lookahead checks at most 256 clients in a tick | Thousands become due together |

These five were measured only together, in single runs with different seeds, and the trainer became faster meanwhile. The coordinator fell from 1.0 to 0.4 cores on
`availability.toml` at a higher rate. `shifts.toml` took 69 s instead of 79 s. With 3,000 clients, the rate after the epoch's inventories was 1,300 to 1,560 steps/s instead of 300.

Afterwards, a small client's later epoch became one request. Before, it took about 21: each head candidate cost a whole chunk, and divided the rest.

## Results

Each run had 16 cores of a machine with 32, and another of these runs had the other 16. Times are `run_seconds`. Every audit passed. No run alternated with 30b5bc1.

| `availability.toml`, seed | With outages | Without them and the memory limit | Ratio | Timing model |
| --- | --- | --- | --- | --- |
| 4001 | 115 s | 92 s | 1.26 | 105 s |
| 4002 | 127 s | 81 s | 1.58 | 133 s |
| 4003 | 100 s | 99 s | 1.01 | 111 s |

Each pair had equal weights, and dropped nothing. The run without outages keeps the two tables of short stalls, and two of them had a commit gap of about 20 s, whose cause was not examined.
The model's column is not the output of `gpsl plan`: it was given that command's step of 0.6 ms, 4 µs a row at a client, and no start-up.

**`shifts.toml`**, seed 4001, took 65.1 s in one run. Nearly every batch needs the third shift, which begins at 40 s. The 35,150 steps take 16.3 s at 0.463 ms, the
best rate of a whole run above. So the bound is 56.3 s, and the ratio 1.16. It stays below 1.25 if the trainer alone needs at least 0.35 ms. The run dropped 843 samples, which is the
281 unreadable ones in each epoch, and no client departed. Its weights were bit-identical to those of an always-online run without a store. The model gave 61 s in the same way.

**`absences.toml`**, seed 4001, with 3,000 clients, 100 million samples and 5 replicas, took 476 s in one run and dropped nothing. The audit took 71 s, and the coordinator had at most 451 MiB in the sampled minutes.
`gpsl plan` gave 399 s for the simulation, which is 16% short, and 389 s for separate machines. Its bound with a store of any size is 301 s, so the run took 1.58 times that, against the aim of 1.25.
The simulated clients take about 30 s to start, which is 3 hours of that workload's time. One zone's night begins meanwhile, so the first epoch opened only after 145 s.
The coordinator still uses 0.7 to 0.9 cores there.

**The exact default against a server that waits at no cost** was measured only at a load of about 55 on 32 cores, once each: 1.31 times on `long_stalls.toml`, 2.05 on `outages.toml`, and 1.54 with
120 clients. In the model, 0.15 to 0.4 s more for each step explains them. They neither show nor refute the aim of 1.15.

## Not kept, or not tried

- Converting all clients' positions to ranks in one pass: 5.6 to 5.3 ms for a window of 65,536 rows. I had guessed that the loop over the clients with a head was half of it.
- Uploading the small clients first. While the simulated hosts are the limit, all clients advance by equal fractions, and one with 2,500 samples that went offline
  after 18 s held the run for 20 s. Its rows would have cost almost nothing. This was not built, and it would not help when a large client goes offline.

## Open

On a machine with two to three runnable threads for each core, one window waited 20 to 57 s for a few clients while their hosts served other clients' inventories and small uploads.
Inventories have the highest priority in a host, and large uploads wait for pings that a busy host answers late. Which of the two matters was not found. A quiet machine did not show it.
