# Deterministic simulation of the whole cluster

## Problem

The consensus simulation (`consensus-simulation.md`) shows that the log is safe. P1 to P6 also depend on the
pipeline, membership, the gateways and the client protocol, whose rare interleavings (a departure during a
boundary step, a failover with proposals in flight) real processes reach too slowly and cannot replay.

## Design

`tests/cluster_simulation` runs the real `Coordinator`, two `Gateway`s per replica and `ClientProtocol` on the
clock, network, disks and faults of `tests/deterministic`.

```
python -m tests.cluster_simulation --seeds 0:100000 --processes 32
python -m tests.cluster_simulation --replay 45
```

- **A hash in place of a model.** Activations, gradients and weights are hashes of their inputs, exact in
  float32, and a label names its sample. Every commit is compared with a straight-line reference, with no
  tolerance and without torch.
- **The reference takes only membership from the ledger.** It draws the whole epoch at once into a Python list
  and derives window lengths, positions, drop counts and weights itself. It shares the random draws and
  `build_sample_order` with the product, so it does not test their distribution (P5).
- **Checks run at each commit and each message**, so a trace ends at the violation. P1 and P2 use the labels
  and gradients that clients sent. When a link or weights first leave a gateway, the entry and its blobs must
  be in the fsynced content of a majority of disks. That check needs no crash to fire, which is why a missing
  fsync shows in 95% of the seeds.
- **A timeout needs a cause.** A client may time out only if a fault affected it within the last
  `departure_timeout_s`. No promise names this, since a recorded drop satisfies P4, but it is the check that
  found all three bugs that reading had missed.
- **Liveness with an operator who only follows the status.** Some clients fail permanently. The operator
  resumes a paused run, drops a dead client that the drop guard names, and registers dropped clients again if
  the pool is too small. A run that hangs without saying why is a violation.
- **Faults cluster around rare entries.** Each seed has its own subset of faults, and in two thirds of the seeds
  the proposal of an epoch opening or a membership change can trigger one within 0.3 s.
- **Small constants.** `BLOCK_SLOTS` is 5 or 11 in two thirds of the seeds, and the 1% return limit is raised in
  two thirds: with under 100 slots it would allow no reinsertion.

## Results

Seeds 0 to 9,999 pass, at 83 ms of CPU each. They cover 21,535 elections, 25,913 replica restarts, 89,318
windows (38,649 before the faults heal), 14,056 boundary steps, 17,357 departures (4,188 by timeout), 3,907
returns within an epoch (282 with reinserted slots), 869 late joins and 1,068 second runs. 2,755 runs had no
membership event and were also compared with `iterate_batches`.

| Planted bug | Failing seeds of 300 | First |
| --- | --- | --- |
| Acknowledge before the log's fsync | 285 | 0 |
| Acknowledge before the blob is written | 85 | 1 |
| Vote before recovery | 38 | 5 |
| Release weights before the commit | 236 | 1 |
| Apply an obsolete gradient | 25 | 15 |
| Commit without one client's gradient | 50 | 2 |
| No drop guard | 36 | 0 |
| Append a returning client's slots instead of interleaving them | 8 | 42 |
| Bug 1 below | 7 | 46 |

## Bugs found

No violation of P1 to P3 or P6 appeared. The serious bugs were a hang and drops of healthy clients.

1. **A boundary step waited forever** (found by reading; now a planted bug). A departed client that answered
   the next inventory was needed by the boundary step but still listed as departed, so it could not time out.
   Departing it again is not enough: the head draw is deterministic and would choose it again.
2. **A one-way connection failure dropped a healthy client** (2 of 2,000 seeds, then 3 of 10,000). The gateway
   stopped its heartbeats so that the client would reconnect, but each new attempt still sent it requests,
   which reset the client's silence counter. The gateway now closes a silent session instead.
3. **A slow leader dropped healthy clients** (4 of 10,000). Progress timers kept running between two attempts,
   while nothing was requested. They are now suspended.
4. **Each pause of the leader counted as up to 1 s of a client's silence** (1 of 10,000), a third of a 3 s
   timeout. The limit now scales with the timeout.

Reading also found three smaller ones: lifting an operator's drop offered no return to a connected client,
dropping a departed client reset its reported count to 0, and a second run reused request ids within a term.

## 100,000 seeds

The first run, at `6788412`, had one violation. In seed 80590 a client came back from a pause just as the leader
paused, and the leader dropped it on waking, before reading its input. A long pause of the leader now restarts the
timers. At `b9eb499`, seeds 0 to 99,999 pass in 311 s on 32 cores, with 215,178 elections, 261,157 replica restarts,
895,899 windows and 142,234 boundary steps. At `18b5911`, the same seeds pass in this simulation and in that of
consensus alone, whose earlier runs had two violations (`consensus-simulation.md`).

## Timeouts that fresh seeds exposed

| Symptom | Cause | Change |
| --- | --- | --- |
| A timeout long after the client's last fault | A deferred client with changed data refused its return offer, as a departed one does. Training waited, and the ledger said `no_progress`. | It departs at once as `sample_list_changed`, within the drop guard. |
| The same, after a silent connection | The client had reconnected by itself. Then the leader's request to reconnect arrived from each follower, and aborted the new connection. | It ignores such a request for 2 s after a connection or an earlier request. |
| A deferral 4.6 s after a connection fell silent | The check was wrong. The connection was still dead, because an operator had doubled the timeout to 6 s, and the heartbeat interval with it. | For that fault, a deferral is checked against the timeout in force. |
| No end within 200 s, with 15 timeouts of one client | A NaN gradient counted as an outage, so the client returned and cost a second timeout in each epoch. | It is an invalid reply, as a NaN activation is. |
| No end within 200 s, a few steps before the last | The limit was wrong. With a doubled timeout and two continuations, 12 consecutive timeouts of two defective clients take about 170 s. | The limit excludes the waits that these two commands add, for at most two timeouts of a client in an epoch. |

## What did not work

With permanent client failures as one of 15 random faults, bug 1 first showed at seed 18 in one revision and at
seed 173 in the next, which took 26 s in the test suite. 40% of the seeds now schedule one in addition. The
rate is still only 7 in 300: the client must fail, depart, answer an inventory and draw a head slot.

## What `--remedies` detects

It cannot run on the source of 0.5.0, which lacks messages that the simulated worker imports. So fixes were undone one at a time:

| Undone | Seeds with a `LivenessViolation` |
| --- | --- |
| Nothing | 0 of 100 |
| The status names a command that ends a wait, which that of 0.5.0 does not | 18 of 100 |
| `accept-loss` marks its absent clients as offline (one line of 8f09c585) | 5 of 100 |
| A client that answered while it was dropped is asked again (250d74f4) | 0 of 400 |

It misses the last, because a needless wait that a named command ends violates nothing. At most the coverage shows one, as a remedy "for a client that runs".

## Limits

- The trainer, the worker, the client's reconnection loop and the snapshot loader are stand-ins for
  `training/trainer.py`, `client/worker.py`, `client/runner.py` and `coordinator/replica_files.py`.
- There is no TLS, framing or frame size limit, and automatic pipeline settings are not used.
- The operator's recovery override is never used, because it may lose committed entries by design.
- Every replica is restarted when the faults heal, so liveness with a permanently dead minority is not checked.
- Any change to the code under test or to the faults changes what a seed does. A seed number is valid for one
  commit only.
