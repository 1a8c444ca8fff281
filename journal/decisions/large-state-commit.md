# Committing a large state at every step

## Problem

Exact training commits the whole state at every step. ResNet-18 with AdamW has 134 MB, and ran 1 step a second
(`benchmarks/accuracy/held_out_resnet.toml`, with random initial weights). The figures here are from 8-core Zen 5 virtual machines, where the
3 replicas share one disk. Their speed drifts by 20% within minutes.

Milliseconds after the forward requests, from timestamps in every process:

| | ddcf53f | Now |
| --- | --- | --- |
| The server's pass has ended | 120 | 85 (the same code, on a quieter host) |
| Its state is checked and encoded | 192 | 131 |
| The last gradient has arrived | 188 | 141 |
| The state is hashed and in its memory file | 422 | 228 |
| Both followers have received it | 808 | 346 |
| The next forward requests | 919 | 405 |

Every stage waited for the whole of the one before: hash, copy, send, hash again, write, fsync.

## Roofline

SHA-256 takes 91 ms. One replica writes and syncs the state in 58 ms, and three on one disk in 180 ms. If everything after the encoding overlapped
perfectly, the step would take 131 + 180 = 310 ms here. With a disk each, TLS to one follower (at least 80 ms) and the hash would be the limit.

## Changes

| Change | Steps/s |
| --- | --- |
| A replica hashes and writes a blob on two threads while it arrives, and starts the disk after each megabyte (`staged_blob.py`) | 0.93 → 1.44, one pair |
| The trainer hashes and copies the server half on two threads during the backward phase, and checks it without float64 (24 → 5 ms) | 1.44 → 1.99, one pair |
| The server half is replicated while it is copied, before its entry exists (`ReplicatePrefix`), with round trips of 80 ms | 1.44, 1.28, 1.33 → 1.70, 1.67, 1.61 |
| The same without delays, where the disk is the limit | 1.88 → 1.82: nothing |
| The same for the suite's CNN, whose state has 2.5 MB | 27.4, 24.2 → 29.7 (traced), 28.5 |

The weights are bit-identical to those before, and no stored format changed.

A prefix is only an optimization. A follower that is behind gets none. One that has lost it ignores the rest, rejects the entry for lack of its blob,
and gets the whole blob by the existing retry. Chunks carry the prefix's id, because an abandoned attempt's prefix has the same length. The digest is
still verified before a blob gets its name.

## Rejected without building

| Option | Why not |
| --- | --- |
| Commit each step's activations and labels, and the state only now and then | A fortieth of the bytes. But it stores patients' activations on every replica's disk, and a new leader would recompute committed steps, on another processor with other bits. |
| A state of several blobs, hashed in parallel | It changes the ledger and every reader of a state. The hash is no longer on the critical path. |
| Encoding the state on another thread (28 ms) | The next optimizer step would have to wait for it, which costs a pipelined run more. |

## Mistakes

The first version passed a descriptor for every 8 MiB, for every window. A 4 GiB state would have held 1,024 in the consensus process, and a hung one
would have filled its socket and blocked the coordinator. There are now at most 17 steps, and only while no entry is uncommitted. It also queued a
window's last bytes behind the hashes of later windows. And it sealed the file while the consensus process read its prefix, which the kernel refuses
if a page stays referenced, so read-only descriptors have replaced the seal. All three were found by reading, not by a test.

## A state of 2.2 GB

Six exact steps on 3 replicas, one run each: 0.06 steps/s against 0.05 before, without an election. A run with a leader kill gave the same weights. Why
the gain is so small at this size was not traced.
