# Fast failover without spurious elections

## Problem

The commit gap after a leader failure should be near one election timeout (400 ms), and load, slow fsyncs,
130 MB blobs and paused processes must not cause an election.

## Decisions

- **Staggered campaigns.** Raft's random timeout in [1, 2] costs a third of a timeout on average with two
  followers. Followers instead campaign in id order after the leader, 0.1 timeouts apart.
- **Connection resets and resignations** start the campaign at once. Pre-vote with leader stickiness makes
  a false alarm harmless.
- **Logical time.** A tick advances the clock by at most 0.1 timeouts, so a process that resumes reads its
  pending heartbeats before a timeout expires.
- **The election timer starts after the vote's fsync**, so an fsync of several timeouts cannot livelock it.

Real processes, 3 replicas on a machine with load average 25 to 60, signal to a ready leader, each in one
term: SIGKILL 35 to 127 ms (6 runs), SIGSTOP 391 to 464 ms (5 runs).

## A failure: the proposal blocked the heartbeats

Chunks and a separate data connection were not enough. With a 100 ms timeout, the first 130 MB proposals
caused an election: the frame splitter joined the whole frame in one call on the event loop.
`FrameSplitter` now copies each part of a large frame on arrival. Two alternating runs of 8 proposals each:

| Splitter | Leader's longest CPU time between ticks | Leader's peak memory |
| --- | --- | --- |
| Join at the end | 156, 148 ms | 294, 293 MB |
| Copy on arrival | 40, 33 ms | 170, 171 MB |

Followers still use 35 to 81 ms between two ticks at worst; the cause was not identified.
