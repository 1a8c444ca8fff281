# Why a replica's memory rose

## Problem

A gateway with 100 clients grew from 75 to 121 MiB in six minutes, and the leader of 10,000 clients grew throughout a run. Python's objects
did not accumulate. The earlier guess was that OpenSSL's buffers grow. That explained a part of the size, but little of the rise.

## Measurement

Every 10 s, each process logged `mallinfo2`, `smaps_rollup`, and the capacity of each connection's two OpenSSL memory buffers
(`BIO_get_mem_ptr`). MiB in the leader's gateways, at `workloads/scale.toml`:

| | Private memory | Allocated | Of that, OpenSSL's buffers | Free in the heap |
| --- | --- | --- | --- | --- |
| 100 clients, after 40 s and 370 s | 93, 121 | 63, 65 | 21, 22 | 11, 37 |
| The same, fixed, after 50 s and 350 s | 43, 45 | 20, 20 | 4, 4 | 4, 6 |
| 10,000 clients, after 3 and 22 minutes | 4,658, 5,213 | 4,107, 4,331 | 1,224, 1,447 | 217, 553 |
| The same, fixed, after 2 and 17 minutes | 1,180, 1,196 | 799, 799 | 420, 420 | 70, 81 |

A follower's gateways, whose connections only carry heartbeats, went from 3,200 to 609 MiB.

## Causes

1. **Fragmentation was most of the rise.** uvloop's TLS layer reads each record into a new 256 KiB object and shrinks it, so smaller holes
   in the heap are never used for the next read. That mechanism is inferred from its source: the free memory stopped growing once those
   reads were gone.
2. OpenSSL's input buffer keeps the size of the connection's largest burst, and bursts set new records ever more rarely.
3. uvloop allocates 256 KiB for each connection. With huge pages all of it is resident: 2.4 GiB on every replica.
4. A closed connection stayed in a reference cycle until a full collection, about 100 of them on a follower.
5. The consensus process grew by 80 to 130 MiB, 4 MiB at a time. Each of its 16 disk threads has its own malloc arena, which kept the
   log segment that the thread had last verified. With one arena the process stays at 58 MiB instead of 156.

The coordinator grows once, by 180 MiB at the first evaluation of 10,000 clients, and reuses that memory for the later ones.

## Options

| Option | Result |
| --- | --- |
| `malloc_trim` every 10 s | Tried earlier: no change. |
| No huge pages in gateways | Not built: it addresses only cause 3, and they were added for bulk transfers. |
| A non-blocking `SSLSocket` | Not built: it has no buffers, but makes system calls for each 16 KiB record. |
| `SSLObject` on a plain transport, one record at a time | Chosen: `transport/tls_stream.py`. |

An echo server's CPU time for each message is unchanged within the noise of a loaded machine (microseconds, three runs in turn):

| Message | uvloop's TLS | One record at a time |
| --- | --- | --- |
| 400 kB | 837, 725, 857 | 801, 892, 826 |
| 100 bytes | 19, 28, 23 | 25, 22, 17 |

Clients and the replicas' own links keep uvloop's layer, since they have few connections. So a simulation's client hosts still hold
most of its memory.

## A start that never ended

On 8 cores, the run of 10,000 clients never began. Each of 6 hosts started 5,000 handshakes at once, all passed their 20 s timeout, and
all started again. A host now has 64 handshakes with each replica in progress, and the same machine trains at 190 steps/s.
