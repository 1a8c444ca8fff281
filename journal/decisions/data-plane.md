# Taking tensors out of the coordinator

`workloads/resnet_size.toml` has ResNet-18's tensor sizes and no arithmetic: 103 MB a step each way, and a 132 MB state. The
coordinator's event loop copied every activation 11 times and hashed every state. The target was 10 steps/s on 32 cores.
It now sustains 12.0 to 14.5; see [From 10 to 13](#from-10-to-13-stepss).

## Roofline

One core of a shared 32-core AMD EPYC virtual machine, on one step's 103 MB:

| Operation | Time | At 10 steps/s |
| --- | --- | --- |
| Copy, or write to mapped shared memory | 9 to 10 ms | 0.1 cores for each copy |
| AES-256-GCM (OpenSSL 3.0, 1.7 GB/s) | 61 ms | 1.2 cores for the rows on the leader, and as much at the clients |
| First write to new shared pages; to pages that only another process has mapped | 109 ms; 50 ms | Once for each page and process |
| bfloat16 to float32 into reused memory; into a new tensor | 15 ms; 25 ms, and 404 ms the first time | |
| float32 to bfloat16; the Task's own gradient of zeros | 14 ms; 10 ms | With the row above, 39 ms a step: 25 steps/s on one thread |
| SHA-256 (1.4 GB/s); write and fsync (1.2 GB/s at best) | 75 ms; 86 ms | A state every 3.2 s: 3% each |

So the trainer's thread is the only serial limit, and TLS and the disk are far from theirs.

That table misses what the cores share. On the 32 Zen 3 cores of the measurements below, one thread copies 10.8 GB/s, 6 threads 30.6, and
32 threads 39.3. By a count of the passes, clients and replicas together write a step's 103 MB about 18 times (22 before), so memory allows
about 21 steps/s. CPU time allows 16 at the measured 2.0 s a step, which includes waiting for memory. With free computation, the stalls of
seed 1 allow 30 at 32 x 16 and 24 at 32 x 12 in the timing model.

## Design

- **One sparse memfd, first fit.** A file for each window would be safe without any protocol, but every step would pay the 109 ms of
  new pages. Gradients overwrite activations, which halves the memory: 64 GiB holds 512 steps and their states.
- **Barriers, not locks.** A lock in shared memory would put I/O into the protocol logic, and a stopped process could hold it. A span
  is reused after every process has acknowledged its release, which the deterministic simulation can exercise. The difficult case is
  a client that moves between gateways: the old one may still write its rows, or add its gradient a second time.
- **States are sealed files, not spans.** Their size is unknown in advance, and the consensus process holds one for as long as a
  follower needs it. The kernel's reference count replaces a release protocol. Staging them on disk would have needed a second
  handler for a full disk.
- **uvloop's TLS stays.** In a gateway's profile, TLS takes 39%, the event loop and socket writes 26%, and the arena 16%.
- **Parts of 256 KiB.** OpenSSL's memory buffers never shrink, so each connection kept the size of its largest write, and a
  gateway grew whenever a client set a new maximum. That limits the growth; see below.

## Measurements

On 32 otherwise idle cores, alternately, with stalls, 3 replicas, TLS and fsync. The rate is between commits in the middle of a run.

| | Settings | Steps/s | Cores |
| --- | --- | --- | --- |
| 263f9ca | 10 x 4, 80 steps; its windows were limited to 1 GiB | 1.92, 1.95; a third run had only 40 steps after 100 s | 6 |
| 1be6e9c: arena, sealed states, parts and masks | 32 x 16, stopped after 235 s at 1,184 to 1,408 steps | 7.08, 7.03, 7.41 | 16 |

The settings differ, and the changes of the second row were not timed apart. Its first commit took about 40 s, probably because the
machine had never touched the 53 GB of pages. Half of the cores were idle, which pointed at the trainer.

glibc maps every tensor above 32 MiB anew, so the kernel zeroed 410 MB for each step. `heap.py` keeps them on the heap. Single
runs on 12 cores of a busy machine, with windows of 16 steps:

| | Trainer's CPU time for a step, with hashing | User and kernel time, in a sample of 3 s |
| --- | --- | --- |
| Before (depth 8, stalls) | 173 ms | 0.35 and 0.91 cores |
| After (depth 4, no stalls) | 100 ms, about three quarters of it on the main thread | 0.58 and 0.06 cores |

Alone, the step took 58 ms even before, which hid the problem. With this change and more gateways (4d4ab96), three runs of 1,600 steps on
32 idle cores reached 9.57, 10.04 and 9.95 steps/s after the first minute, and 8.54, 8.59 and 8.10 if the last 512 steps are left out.

**Memory.** In the second run the estimate was 7.4 GiB and the leader peaked at 10.9. The trainer held 1.9 GiB of its own, the
gateways 1.0 GiB for 900 connections, and the coordinator 42 MiB in the first.

**Large states.** On the busy machine, one replica trained a step with a state of 4.2 GB in under two minutes, and its export took 71 s.
Three replicas trained a step with 2.2 GB in 46 s, without an election.

## From 10 to 13 steps/s

The steady state lasts from commit 16 to the request of the last window (`benchmarks/measure.py`). 3,000 steps at 32 x 16 on 32 idle Zen 3
cores, alternately, with seeds 1, 2 and 3. No run had an election, and each seed gave the same weights at both commits.

| | Steady steps/s | Whole run | Leader, GiB | All, GiB | CPU ms a step: hosts; gateways; trainer |
| --- | --- | --- | --- | --- | --- |
| ddcf53f | 9.5, 10.2, 11.7 | 8.2, 9.9, 10.6 | 58 to 62 | 107 to 110 | 1,280 to 1,360; 480 to 580; 89 to 110 |
| 326efd2 | 12.0, 14.5, 13.7 | 10.6, 13.1, 13.7 | 55 to 57 | 81 to 83 | 1,190 to 1,320; 580 to 670; 148 to 170 |

The CPU time of a step did not fall: the same work now runs on more cores at once, and each waits longer for memory. The range also holds
other work, such as replicating the server-side state during the backward phase (9e9a98d), which was not timed apart here. The old runs of
1,600 steps were too short: a third of them was the fill, whose first touch of 53 GB is slow in a virtual machine.

### Each change alone

Times are for one step's 103 MB, on a shared Zen 5 machine. A *pair* is the commit and its parent, run once at the same time at a sixth of
the scale (150 clients, 6 x 8, one replica, 4 hosts, 3 gateways, no stalls) on an overloaded machine. Differences under 10% in a pair are noise.

| Change | Alone | In a run |
| --- | --- | --- |
| Frames in slices (e728c50) | | Pair: 1.28 to 1.24 steps/s, no gain |
| Masking (cc8d736), a cost | 0.6 ms a reply, 22 replies a step | Pair: hosts 704 to 778 ms, gateways 521 to 561; 4% and 3% of a host's profile for masks and encoding |
| Arena, and rows in parts (b66a294) | | Pair: 2.5 to 5.5 steps/s; coordinator 393 to 10 ms; leader 8.9 to 6.4 GiB |
| The trainer's heap (30ed878) | | Pair: trainer 208 to 155 ms |
| Backpressure on simulated links (09accad) | | Two pairs: 4.7 to 5.1 and 4.5 to 5.2 steps/s; 13.0 to 11.7 and 12.1 to 11.5 GiB. Most probably the 24 GiB that the hosts lost above |
| A read before a write to the arena (c099d72) | 55 to 13 ms on pages that another process allocated | Pair, with the next row: gateways 343 to 322 ms |
| Finiteness by two integer maxima (c099d72) | 10 to 3 ms, and 12 to 7 unaligned; twice a step | |
| GMAC instead of CRC-32 (2405ea5) | 32 to 9 ms, twice a step | Pair: hosts 710 to 632 ms |
| Conversions on 6 threads (71c3a8c) | Step: 69 to 41 ms; qint8: 288 to 105 | |
| 16 gateways instead of 8 (9f7a4dc) | | None shown: with the next row, 10.2 to 9.1 steps/s at 45 x 8 on 32 cores, while the trainer was the limit |
| The clients' heap (7ab6e7d) | ResNet-18's first layers: 4.0 to 4.6 s, then 3.5 to 3.7 s | Pair: hosts 763 to 750 ms |
| No growth of the arena before a barrier (5ca48b4) | | Leader 44.2 to 40.5 GiB at 45 x 8, the second with a tight limit |
| Hosts in one session (22eddc9) | | With the next row, no stalls, 45 x 8 on 32 cores: 10.5 to 12.0 steps/s, hosts 1,351 to 1,194 ms |
| Gradients converted part by part (c7a5df2) | None: 122 to 161 ms, then 135 to 151 | Pair: none |
| Conversions overlap the adjacent steps (326efd2) | Step: 41 to 25 ms; qint8: 105 to 72 | |

The trainer's times are the best of four windows.

**The trainer was the limit twice.** Without stalls, commits came exactly every 4.4 s, or 98 ms a step, for a step that takes 41 ms alone.
`/proc/PID/task/*/schedstat` showed that the leader's threads waited for a core as long as they ran, and the hosts a tenth of that. Linux's
autogroup scheduler gives each session one share, and every host had its own. That left 83 ms: the main thread still waited for the
conversions, so they now overlap the adjacent steps. A write to the arena never outlasts the pass that it overlaps, so ending an attempt
needs no further protocol. Gradients whose storage has another user, as in a replayed step, are written at once.

**`max_in_flight_bytes`.** With a limit of 37.7 GiB that the windows filled, the leader peaked 1.1, 2.3 and 2.8 GiB above it. Two things
were outside both the limit and the documented constant. Every gateway comes to map the whole arena, so page tables take 3% of it; they now
count. `measure.py` had missed them, since the proportional set size leaves them out. A commit could also overtake its span's barrier, and
the next window then grew the arena for good, within the limit but needlessly.

### What did not help

| Attempt | Result |
| --- | --- |
| `pwrite` to the arena | 12 ms on every write, against 13 and then 5 through the mapping. It also takes the file's lock. |
| `MADV_POPULATE_READ`; `MADV_POPULATE_WRITE` | 16 and 35 ms at first, and 10 afterwards |
| `SSLSocket` on the descriptor, without memory buffers | 236 and 262 ms for both directions, against 215 to 237: a system call for each record costs what the copies did |
| AES-CTR for the masks | 608 us against 388 for a reply: the bundled OpenSSL's GCM uses vector AES, and was faster with its unused tag |
| Fewer mask neighbors | Not tried: two would save 2% of a host, and tolerate one colluding client instead of three |
| 45 x 8, the automatic limit of an epoch (41 GiB) | 10.2 and 9.1 steps/s with seed 1 before the last three changes, and not repeated |

About half of a host and most of a gateway is TLS and the kernel's TCP. The system's OpenSSL 3.0 encrypts 3.6 GB/s on one core.

## Why memory rises slowly

The first guess, OpenSSL's buffers, was mostly wrong: see [gateway-memory.md](gateway-memory.md).

## Gateways for few clients

Gateways start before any run is known. Restarting them for a run would close every connection, and an idle one takes 30 MiB, so a replica
starts enough for 10 Gbit/s. A simulation also starts client hosts, which import PyTorch, so it goes by the Task and the links' bandwidth.
With 8 clients and ResNet's sizes on 12 cores of an overloaded machine, one run each: 2.7 steps/s with 3 gateways and 8 hosts, and 2.2
with the former 1 and 2.

## Failures and what is left

- A finalizer started a `threading.Thread`, which waits forever while the interpreter exits. It now uses `_thread`.
- The garbage collector calls a buffer's finalizer while a view in the same cycle still exists, so `close` raised `BufferError`. The
  view's release now unmaps it.
- A first trial of four conversion threads showed no clear gain on a busy machine, and was dropped. The scheduler may have been the cause.
- Validation rows and the client-side weights still pass through the coordinator.

## The figures of release 0.2.0

### A real network's tensors

`benchmarks/run resnet_size`: the reference's clients, links and stalls, with ResNet-18's tensor sizes (103 MB a step each way, a
132 MB state) and almost none of its arithmetic. 3,000 steps at 32 × 16 with secure aggregation, on 32 Zen 3 cores, without an election:

| Three runs | |
| --- | --- |
| Steps/s in the steady state | **12.0 to 14.5** |
| Steps/s of the whole run | 10.6 to 13.7 |
| Peak memory of the leader; of all processes | 57 GiB; 83 GiB |

The steady state excludes the first and the last 16 windows, in which the pipeline fills and drains. Stalls make commits come in bursts,
so its rate is a least-squares slope.

**The limits** are the stalls, which only more steps in flight hide, and the memory bandwidth that clients and replicas share here. A step
costs 1.2 s of CPU time in the clients, 0.6 s in the gateways and 0.16 s in the trainer.

### Separate machines

The Task, the 900 clients and the simulated delays and stalls of `workloads/resnet_size.toml`, at 32 × 4 for 640 steps, with default
gateway, timeout and TCP settings. Three replicas had 8 cores and 32 GiB each, and the clients ran on 16 machines with 4 cores. One run each.

| | Undisturbed | Three faults of the leader at full load |
| --- | --- | --- |
| Rate while the pipeline is full | 2.0 steps/s | 2.2 steps/s before the faults |
| Leader's link, in and out | 1.9 and 2.1 Gbit/s | 2.0 and 2.2 Gbit/s |
| First commit | 41 s | 63 s |
| New leader and its first commit, after SIGKILL | | 0.1 s, 49 s |
| The same after a power loss | | Under 1 s, 26 s |
| The same after SIGSTOP of a gateway | | 6.3 s, 53 s |
| Elections without a fault | 0 | 0 |
| Audit | Passed | Passed; all 20 windows have the undisturbed run's samples, weights and state |

**The limit is the link.** Plain TCP sockets carried at most 2.3 Gbit/s in and 2.1 out at once, so gpsl used 90 to 95% of that, with 46%
of the leader's cores idle. A step takes 118 MB in and 126 MB out. A first commit needs one window's 3.8 GB in each direction in turn,
which takes 18 to 29 s here, and waits for the stalls of 750 clients twice.

With the replicas capped at 1 Gbit/s, clients at 10 to 100 Mbit/s, round trips of 40 to 80 ms and an evaluation, the link was 70% used
and the first commit took 119 s, without an election in 5 minutes.

The virtual machines tunnel their traffic on their own cores, and its speed varied by 40% within an hour. A physical network should be faster.
