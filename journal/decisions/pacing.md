# Pacing the leader's link

With `workloads/resnet_size.toml`'s 900 clients on separate machines and default settings, nothing committed
(`separate-machines.md`). All runs here used three replicas with 8 cores and 4 gateways, 16 client machines, the workload's simulated
delays and stalls, 32 x 4, and the machines' own TCP settings: BBR, an MTU of 60,000 and buffers of up to 4 MiB. The traffic is tunnelled
on the machines' cores, and its speed varied by 40% within the hour. Each figure is from one run.

## The cause

Sampled once a second on the leader, without pacing:

| Phase | Time | Link | Dropped by the interface | TCP memory |
| --- | --- | --- | --- | --- |
| Uploads of all four windows at once | 46 s | 2.4 Gbit/s in | None | Up to 153 MiB |
| The Task check and the first window | 11 s | Idle | | |
| The gradients | About 1 s, then an election | | 8,000 to 11,000 packets | 240 to 385 MiB, as a mean over 6 s |

This repeated on each of the three replicas. The interface queues 2,000 packets, which is 120 MB or 0.4 s of the link, and 900
connections start with 10 packets each. So heartbeats were lost or later than the election timeout. The 570 MB of client weights that
open an attempt also caused one. Plain sockets show the same without gpsl: 16 connections lose nothing, and 896 lose 2,600
packets a second and move 15% less.

The slow first commit had the same root. Connections share a link equally, so the largest client finishes the first window only when
the others have nearly finished all four.

## Options that were not built

| Option | Why not |
| --- | --- |
| `SO_SNDBUF`, `SO_MAX_PACING_RATE` | A value that protects 1 Gbit/s among 900 clients limits one clinic to about 1 Mbit/s. |
| `SO_PRIORITY` or DSCP for consensus | It acts only in a queue that honours it. The drops were behind the host's queueing discipline, whose counter stayed at 0. It orders no windows. |
| The followers' round trip as the signal | It misses a bottleneck that only the clients cross, which is the usual place of one. |
| Raising the limit while the throughput rises | A gateway also gains by taking the share of another, so all would rise. |
| Strict order of windows | The link idles while the slow clients of each window finish. |

## What was tried

A model of the shared link and each client's own (`tests/replica/gateway/test_pacing.py`) ran beside the machines.

| Design | First commit | What it showed |
| --- | --- | --- |
| 1. A byte counts until a later ping has returned from any client. `TCP_NOTSENT_LOWAT` holds back the rest. (3fd4770) | 86 s, 68 s | No election and no drop. But the tunnel queues for each machine, and the fastest pings bypassed those queues: 255 MB a gateway piled up, and parts took 5 s. In the model, 10 Mbit/s clients oscillated, with 0.9 s of queue. |
| 2. A part is charged its size over its connection's best latency, so the limit is a rate | Model only | A newcomer's best latency includes the queue, which lowers its charge and lengthens the queue: up to 2.9 s. |
| 3. A part counts until it is acknowledged, or stalled; a window for each connection | Over 47 s for the uploads alone | The limit still rose to 90 MB, with 1 to 2 s for a part. |
| 4. Half of the pings visit all idle connections in turn (bc4d900) | 66 s | 0.35 s for a part. One gateway finished its share 10 s after another. |
| 5. More delay for the gateway that the next commit waits for (56c91f8) | 92 s | Two clients crawled for 30 s after losses. At most 3 parts for each connection: 93 s. |
| 6. The smallest transfer first, with CUBIC; the same with BBR and pongs that admit computing (eb4d6cb) | 64 s; 52 s | |
| 7. Less delay for gateways that are two windows ahead (cc17c71) | 106 s at 1 Gbit/s | With the replicas capped at 1 Gbit/s, the link was 98% used, but its buffer of about 50 ms overflowed below the delay target. A tenth of the pings were lost, and four elections followed in 4 minutes. |
| 8. A lost ping lowers the limit, its increase and the target (f347763) | 41, 41, 63 s; 119 s at 1 Gbit/s | No election or pre-vote without a fault, capped or not. A part takes about 80 ms. The capped link is 70% used. |

- **Largest first was a wrong guess.** It suits slow links, but leaves 500 clients for the last seconds of a phase, and one of them is
  then always in a long stall. A large client on a slow link is usually in an older window, and so goes first anyway.
- **Shares that follow each gateway's rows** (in 4) vanished in the limit's noise, and were removed.
- **A computing client looks like a full link**, because it answers only between two chunks. This came from reading, not from a run.
- **Waiting for the budget must suspend a client's progress timer.** Otherwise the only request of a small client in the last window
  would time out behind 15 others. Restarting the timer instead kept a faulty client for 49 s, in seed 62 of the paced simulation.
- **Each direction's acknowledgments queue behind the other's parts.** With a window for each direction, a 10 Mbit/s uplink was 75% used.
  One window for both fills it. It also brought a bug that only the machines found: a download widened the window while the full uplink
  was out of the queue, and two uploads waited for good.
- The simulation found a request without weights that overtook the request with them.
- **Only the fastest connection's pings show loss.** Another is late whenever its client is stalled, and a long queue makes all late:
  counting every ping over 150 ms left 44% of the model's link used with 10 Mbit/s clients, against 84%.
- An evaluation sends the weights to every client at once, so it is paced too. It goes first, or it would time out behind the pipeline.

The rows differ in the machines' speed as well: plain sockets carried 1.5 Gbit/s each way around rows 5 and 6, and 2.1 around row 8. So
only the elections, the drops and the parts' latency can be attributed to a design.

## Result

`docs/performance.md` has the final runs, at a084f5c. One first commit of 41 s, sampled every 6 s at f347763:

| Phase | Time | Bound |
| --- | --- | --- |
| Weights out, and the first window's rows in | About 14 s | The link: 3.3 GB at 2.9 Gbit/s take 9 s, and later windows fill the gaps |
| The Task check, which runs once in a run, and 32 steps | About 7 s | The trainer |
| Gradients out | About 13 s | The link, which the later uploads share in this tunnel |
| One stalled client, the update and the commit | About 7 s | The stall |

In the model, with fast or 100 Mbit/s clients, the narrowest link is 92 to 100% used from 1 to 25 Gbit/s, and the queue stays under 0.14 s.

## What it costs elsewhere

The reference workload without stalls, alternately:

| | Without pacing | With it |
| --- | --- | --- |
| One machine with 8 cores, 6,000 steps at 128 x 16, 3fd4770 against its parent, 6 runs each | 15.0 s (13.2 to 17.3) | 15.1 s (13.5 to 16.7) |
| Separate machines, 30,720 steps at 768 x 8, whose windows of 40 MB are paced | 20.7, 20.8, 18.1 s | 29.9, 18.6, 19.3 s |

The 29.9 s were not explained; a run without pacing also had a pause of 3 s. All six runs had the same weights. Loopback is never paced,
and neither are the reference's windows of 128 steps.

## What is left

- Hundreds of 10 Mbit/s clients behind 1 Gbit/s with an unlimited buffer oscillate in the model: 85% used, and up to 0.5 s of queue. The
  queue changes slowly, so heartbeats have no gap, and the model has no TCP window. It was not run on machines.
- A gateway that has lost more pings than the others keeps a small share for tens of seconds. One budget for all would be exact, but needs
  shared state.
- Stalls of the fastest connection count as losses, which probably explains part of the 30% that the capped link idles.
- No run had a physical network, an MTU of 1,500 or more than 4.4 Gbit/s.

## A window for a silent client

One of 6,000 further paced seeds (20143) timed a healthy client out. Its uplink had failed silently, and the gateway rightly stopped its
heartbeats so that the client would notice. But it still sent a window's gradients, and each paced part restarted the client's silence timer.
A window request now closes a silent session, as a control request already did.
