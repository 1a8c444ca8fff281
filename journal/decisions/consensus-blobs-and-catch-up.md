# Catching up when the blobs are already collected

## Problem

The log is never compacted, but model states are. A lagging or wiped follower needs every entry, and cannot
get the blobs of most of them. It must still never acknowledge state that it does not hold.

## Options

Only the last one was built; the others were rejected by reasoning.

- **A separate "complete" index for acknowledgements and votes.** The log can then be longer than what
  counts, so a candidate must truncate before it leads, and the index must survive a restart.
- **Write the blobs, then the record.** Every record on disk is then complete, but a commit costs two fsyncs
  in series. On a busy machine a 300 KB blob took 2.9 ms (hash 0.3, write 0.8, fsyncs 1.9) and a record
  0.5 ms.
- **Accept an uncommitted entry only with its blobs, and a committed one without.** Votes compare whole logs
  as in plain Raft. Missing blobs with a reference are fetched by digest from any peer. Until none is
  missing, the replica's acknowledgements do not count and it does not campaign.

Records and blobs are written in parallel, so a restart cuts the log at the first uncommitted entry without
its blobs. Two rules keep that from cutting acknowledged entries: each record holds the commit index known
when it was written, and a blob is deleted only after a checkpoint covers its release.

A follower that catches up gets the blobs of new entries pushed, so its missing set only shrinks. The leader
keeps up to 2 GiB of released blobs for it, so that a slow follower does not have to start again.

## Measurements

3 replicas on loopback, 32 cores shared with other work (load average 25 to 60), so all are upper bounds.

| Case | Result |
| --- | --- |
| Wiped follower, continuous 317 KB proposals, process start to recovered | 0.4 to 1.1 s (9 runs) |
| The same with 130 MB proposals | 1.6 and 2.2 s |
| 300,000 entries: restart, wiped start | 0.8 s, 9.1 s |
| Leader's peak memory after 500 and 300,000 entries | 42 MB, 45 MB |
| Propose to commit, 317 KB, median | 7 to 8 ms at load 26; 14 to 17 ms at load 40 to 60 |

The aim was 3 to 4 ms, and no measurement on an idle machine exists yet. Wrong guess: that allocation was the
cost. Raising glibc's trim and mmap thresholds changed nothing (15.1 and 16.1 ms without, 14.1 and 15.6 ms
with). The profile shows fsync and thread wake-ups; on tmpfs the median was 7.8 ms against 15.3 ms on disk.

## What the simulation found

- A torn blob file leaked if an entry referenced it before its release.
- A leader's uncommitted entry had the only copy of a blob, and that copy was corrupt. The recovering peers
  had to reach that log and never could. The replica now discards such an entry after 8 election timeouts and
  recovers again, as if it had restarted.
