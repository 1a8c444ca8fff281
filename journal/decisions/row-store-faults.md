# Faults of the row store

## Problem

The [store](row-store.md) survived damaged files, but five faults cost more than time.

| Fault | Effect | Found by |
| --- | --- | --- |
| A stalled disk, on the leader or its backup | A healthy client departed for `no_progress` | Seed 19 of the simulation with `--prefetch` |
| A full or failed disk | Every 30 s, the retry sent up to 512 MiB more into memory, without a limit | Reading the code |
| Other files fill the disk | The log stopped, while the store kept rows that can be recomputed | Reading the code |
| A store of several GB | Commit gaps of 7 to 21 s | The [benchmark](row-store-speed.md) |
| A renewed certificate | The client uploaded everything again | Reading the code |

## Timeouts

| Option | Result |
| --- | --- |
| No timer runs while any disk is busy | It misses a stalled peer. |
| Remove such a client from the awaited ones | That resets its timer, so a client that keeps reconnecting might never time out. |
| Pause its timer while it has no open request | A request for later rows, sent to a client that had just died, kept the timer running. |
| **Pause it while its gateway has a backlog, or while every missing block is in another transfer than its upload** | Chosen |

The first two tests of this passed without the fix: with four clients, the drop guard held every timeout. They now disable the guard,
and each fails without its half of the fix.

## A full disk

A refused write was the only signal, so each retry had to risk real rows. Now each replica measures its disk every 2 s, and a full disk is
just a smaller store. After an error it writes a test file. Below half of the reserve, it deletes the same share from the end of every
stream of the latest epoch. Deleting whole files would be simpler, but would make the next window wait for offline clients.

On a tmpfs of 2.35 GB with one replica, another process took every free byte in mid-run. The store had emptied its directory 2 s later,
and the run ended with the weights of a run without a store.

## Pacing the copy

The copy kept 32 MiB in transit, which is 2.7 s of a 100 Mbit/s link.

| Signal | Result |
| --- | --- |
| A fetch's latency, with a target of 100 ms | The copy fell to 120 to 210 rows/s while the gateways were busy with uploads. A fetch took up to 10 s, of which the network took 2 ms. |
| **TCP's round trip at the source, with a target of 50 ms** | Chosen. In a model of 0.1 to 10 Gbit/s, it uses over 95% of the link with under 110 ms of queue. |
| The clients' pacer | Not built: it needs pings and grants on each connection, for at most 16 connections. |

A buffer of less than 50 ms gives no signal, and TCP alone then shares the link. Uploads do not wait for the copy: a clinic's hours are
scarcer than the replicas'.
