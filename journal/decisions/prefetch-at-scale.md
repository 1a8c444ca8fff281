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

## Not kept, or not tried

- Converting all clients' positions to ranks in one pass: 5.6 to 5.3 ms for a window of 65,536 rows. I had guessed that the loop over the clients with a head was half of it.
- Uploading the small clients first. While the simulated hosts are the limit, all clients advance by equal fractions, and one with 2,500 samples that went offline
  after 18 s held the run for 20 s. Its rows would have cost almost nothing. This was not built, and it would not help when a large client goes offline.

## Open

On a machine with two to three runnable threads for each core, one window waited 20 to 57 s for a few clients while their hosts served other clients' inventories and small uploads.
Inventories have the highest priority in a host, and large uploads wait for pings that a busy host answers late. Which of the two matters was not found. A quiet machine did not show it.
