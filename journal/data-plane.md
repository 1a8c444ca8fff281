# Taking tensors out of the coordinator

`workloads/resnet_size.toml` has ResNet-18's tensor sizes and no arithmetic: 103 MB a step each way, and a 132 MB state. The
coordinator's event loop copied every activation 11 times and hashed every state. The target was 10 steps/s on 32 cores.
**It has not been shown.** The last measurement on 32 cores is 7.1 steps/s, and the last change came after it.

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

glibc maps every tensor above 32 MiB anew, so the kernel zeroed 410 MB for each step. `trainer/heap.py` keeps them on the heap. Single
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

## Why memory rises slowly

One replica and one gateway on `workloads/scale.toml` at 256 x 4, with `mallinfo2` read every 20 s. With 100 clients, over 244,000 steps:

| Process | Private memory, MiB | Allocated | Free in the heap | Python objects |
| --- | --- | --- | --- | --- |
| Gateway | 89 to 107, still rising | 63 to 70 | 7 to 18 | +0.7% |
| Consensus | 27 to 119, then level for 200 s | 7 to 22: the log's cache fills | 8 to 85 | +3% |
| Coordinator | 42 to 44 | 14 | 8 to 9 | +2% |
| Trainer | 230 to 237 | 118 to 119 | 4 to 9 | +0.1% |

So Python objects do not accumulate. Under `tracemalloc`, a gateway's Python allocations stayed between 48 and 52 MiB while its heap in
use rose from 82 to 89. The rest is native memory, most probably OpenSSL's two buffers for each connection, and fragmentation. With 1,000
clients a gateway went from 410 to 454 MiB in 55,000 steps, or 45 KiB a client; the rise seen at 10,000 clients is 31 KiB a client.
That run was not repeated. A `malloc_trim` every 10 s changed nothing in 140 s, and was dropped.

## Gateways for few clients

Gateways start before any run is known. Restarting them for a run would close every connection, and an idle one takes 30 MiB, so a replica
starts enough for 10 Gbit/s. A simulation also starts client hosts, which import PyTorch, so it goes by the Task and the links' bandwidth.
With 8 clients and ResNet's sizes on 12 cores of an overloaded machine, one run each: 2.7 steps/s with 3 gateways and 8 hosts, and 2.2
with the former 1 and 2.

## Failures and what is left

- A finalizer started a `threading.Thread`, which waits forever while the interpreter exits. It now uses `_thread`.
- The garbage collector calls a buffer's finalizer while a view in the same cycle still exists, so `close` raised `BufferError`. The
  view's release now unmaps it.
- Converting to and from bfloat16 is two thirds of the trainer's main thread. Four threads gave the same bits and a step of 35 ms
  instead of 47 in one trial, but no clear gain in three others on a busier machine, for a quarter more CPU time. They were dropped.
- After the heap change, a step cost about 0.8 s of CPU time in the client hosts, 0.5 s in the gateways and 0.08 s in the trainer (one
  replica, 16 x 6, 12 cores of an overloaded machine, 2.8 steps/s). No function dominated: the largest were TLS (34% of a gateway) and its
  writes to the arena (24%, including the first access to each page).
- Validation rows and the client-side weights still pass through the coordinator.
