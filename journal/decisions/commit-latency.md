# The latency of one commit: a third less, and still above 3 ms

## Problem

At 1 x 1 nothing overlaps, and the commit took 9.4 ms of a 44 ms step (`synchronous-step.md`). It is one log entry,
a 270 KB state and 16.5 KB of weights, on 3 replicas with TLS. The aim was 3 ms.

## Method

Three consensus processes run on 6 cores of a shared virtual machine, and share one virtio disk with one queue (ext4
without a journal). The same code took 5 to 20 ms within minutes, so consecutive runs compare nothing. Each variant
therefore has its own cluster, all run at once, and one driver proposes to them in random order, commit by commit,
4 or 10 ms apart. A figure is the median of 160 to 320 commits, in milliseconds. Only figures of one run are
comparable.

## Roofline

| Operation, after 3 ms of sleep | Busy machine | Idle machine |
| --- | --- | --- |
| New 270 KB file, fsync, directory fsync | 1.1 | 2.2 |
| Rename a used file, overwrite, fdatasync, directory fsync | 0.8 | 1.7 |
| Overwrite 270 KB, fdatasync | 0.45 | 0.9 |
| Append 16 KB, fsync | 0.6 | 1.6 |
| SHA-256 of 270 KB | 0.19 | 0.27 |
| Wake another process or thread (half a round trip) | 0.06 | 0.2 |

An idle machine is slower, because a halted virtual core is slow to wake. A commit needs six wake-ups (consensus,
follower, disk thread, follower, consensus, coordinator), one hash, one overwrite, and about 0.7 ms to copy, encrypt
and decrypt. That is 1.7 ms on a busy machine and 3.1 ms on an idle one, if each replica has its own disk.

## Where the time went

The protocol had no extra round trip, the leader wrote in parallel with its followers, and no timer was involved.

- Each replica issued five fsyncs: two new files, their directory twice, and the log. The 15 shared one disk queue,
  and a blob took 3 to 5 ms to store.
- The leader's sends took up to 3.8 ms instead of 1. TLS releases the GIL for every 16 KB, and three disk threads
  were competing for it.

## Options

Each row is the gain of that change alone, in each run. The first two rows are measured on the code of the row
before, and the others on the code with packs.

| Change | Gain | Kept |
| --- | --- | --- |
| Start disk jobs after the sends | 0.99, 0.16, 0.33, 0.20, 0.21 | Yes |
| A commit's small blobs in one pack, overwritten in place | 1.37, 1.12, 2.57, 3.69 | Yes |
| One `O_DSYNC` write for the log instead of write and fsync | 0.22, 0.06, 0.02, -0.02 | Yes: no clear gain, but less code |
| A plain queue for the disk threads, without a `Future` for each job | 0.05 to 0.28 in 9 runs | Yes |
| One TLS write for both blobs and the entry | 0.05, -0.13, -0.06, -0.10 | No |
| 96 KB chunks, so that the follower decrypts earlier | -0.10, -0.06, 0.18 | No |
| Hash on the event loop while the disk writes | -0.09, -0.02, -0.09 | No |
| No hash before a write | 0.50, 0.16, 0.99 | No: a replica could acknowledge a corrupt blob |
| Zero-filled log segments | -0.31, -0.29, -0.27 | No |
| `O_DIRECT` for packs | -0.06, -0.12, 0.02 | No |
| `pwritev` instead of joining the buffers | 0.13, 0.03, 0.08 | No: too little for handling partial writes |
| One core for each consensus process; `SCHED_BATCH` | -0.08; 0.07 | No |
| No sync of the log (unsafe; bounds the gain of putting the record in the pack) | -0.04, -0.07, 0.03 | No |
| No sync at all (unsafe; bounds every further disk change) | 0.66, 1.00, 0.88 | No |

On the old code, dropping the directory fsyncs gained 1.8 ms and dropping all blob fsyncs 2.5 ms (one run, both
unsafe). One disk thread was slower than 16, with and without packs.

Wrong guess: that the log's fsync, with its inode update, would be next after the packs. It is hidden behind the
pack's hash and write.

## The design of packs

A write-ahead file in front of unsynced blob files was rejected by reasoning: it writes everything twice, and must
restore files at a start, possibly on a full disk. So a pack is the blob's only copy. Content addressing makes that
simple: a torn or stale pack needs no generation number, because every reader verifies the digest.

- A pack is reused once its blobs are collected. After 8 collections its remaining blobs move to their own files and
  it is deleted, so an idle replica has no packs.
- Blobs above 1 MiB, repairs, and all blobs while 256 packs are in use take the old path.
- After a restart, every pack is reserved until a checkpoint covers the replayed log. Otherwise a second restart
  could need a released blob that was overwritten.
- The vote and the checkpoint have version 2 with the same layout. Older code would not find packed blobs and would
  cut acknowledged entries from the log; now it refuses the directory.

## Result

| Case | Before | After |
| --- | --- | --- |
| Interleaved, 3 runs | 7.06, 5.53, 5.79 | 4.95, 3.68, 3.87 |
| `gpsl simulate`, 4 clients, 339 KB, busy machine, without the plain queue | 5.26, 5.52, 5.49 | 3.52, 3.58, 3.77 |
| The same with it, nearly idle machine | 4.43, 7.58, 6.60 | 4.33, 4.60, 4.52 |
| 130 MB state, 12 interleaved runs of 7 to 24 commits: mean and range of the medians | 523 (406 to 668) | 520 (416 to 609) |

What remains of a 3.5 ms commit: 0.4 ms until the leader has decoded the proposal, 1.1 ms until a follower's disk
thread starts, 1.4 ms for its hash and writes, and 0.6 ms for the way back.
