# An event that costs only its own rows

## Problem

Skipping a slot moves every later row. So an unreadable sample, a departure or a return ended the attempt, and all clients
uploaded the windows in flight again. A return during a backward phase also gave the leader two gradient sums whose
difference was two exact inputs.

## Where a substitute comes from

| Option | Verdict |
| --- | --- |
| The first slots after the planned windows | Not built. Which windows are planned when a corrupt file is found depends on timing, which breaks P6. Waiting until its window is the oldest serializes the pipeline: at 0.01%, a window of 128 steps has three. |
| The last slots of the epoch | Not built. They are drawn last, and drawing them first changes every undisturbed run. |
| A keyed uniform draw from all samples after the window | **Chosen.** It rejects unusable samples, so the final rows are the same in any order of discovery. |

The price is that a substitute may come from a window in flight. Removing that row would change its client's chunks, and with
them the augmentation and rounding of its other rows. So the client still computes it, and gets a zero gradient.

A new attempt that inherits the arena was the simpler protocol. But it cancels the uploads in progress, and the slowest
clinic needs longer for one window than passes between two corrupt files. So requests have revisions within an attempt.

## Uniformity

`tests/sampling/test_substitution.py` enumerates every slot sequence, sample order and draw of pools of 5 and 6 samples, with
exact fractions. After a departure, an unreadable sample, a return, and the departure and return of a substitute's client,
every possible order is equally likely.

**The enumeration missed a bias that the audit's statistics found.** With an event in every window, variance ratios reached
10.7. A return that selects all windows anew had spread slots over windows that an earlier return had left without its
client. Those windows now stay. In 20 such runs the audit passes, and the 120 ratios lie between 0.75 and 1.53.

Whether a return keeps the planned windows depends on the client's expected slots in them. The drawn count would select the
windows anew exactly when the client has many.

## The 1% limit of overlapping returns

The [history check](separate-machines.md#substitution-deferral-and-replica-changes) found a return of 2.6%. The audit and the simulation
had compared only the skipped slots with the whole sequence, which was the leader's own condition. Counting what the entry inserts, 3
of 120 seeds with outages failed. There were two causes.

**A second return had to keep the first one's windows,** whatever its slots in them.

| Option | Verdict |
| --- | --- |
| Select those windows anew | Their rows spill into later windows, which is the bias above. |
| Undo the first return | Exact, but the ledger would have to take back slots that are already interleaved. |
| Keep windows only if every client could return after them | With a client of 20% of the pool, almost no return would keep them. |
| Keep them only if every absent client can, and defer no other that cannot | **Chosen.** |

A large client may still depart while such windows are in flight. Its slots in them are all holes, so it takes them back if it has
skipped none. Otherwise its drop stands, as it would have once those windows had committed.

**The drawn count could exceed the expected one.** The decision now adds six standard deviations, and the drawn count is checked too.
That check biases about one in a million returns at the threshold. The enumeration drives the leader's own decision through five kinds
of two returns, and finds every order equally likely. Without the margin it finds the bias. The simulation runs without it, to reach that check.

## Two sums

| Source | Rule | Rival |
| --- | --- | --- |
| Replies in transit at an event | Complete windows commit first. Otherwise the session of one missing client is closed. | A later effective step, which a failover would need the client for. |
| A later window without the absent client | One backward request is withheld until the previous window cannot finish later. | Masks chained between windows: no latency, but they need a client common to both. |
| A complete sum that a failed leader took with it | The changed window commits without a backward phase. | Redrawing it, which is impossible in an epoch's last window. Replicating each masked sum before it can be unmasked. |

The withheld request costs time where round trips bound the run. With 100 clients at 4 × 4 and no stalls, 1,200 steps took
28.1, 22.8 and 24.0 s with it, and 26.3, 22.0 and 22.1 s without, alternating on a loaded machine.

The last rule is a real conflict with P6: whether a window loses its backward phase depends on a failover. Only the absent
client knows if it had answered, so about half of these windows had no complete sum (519 of 1,014 had one, in 1,000 seeds
with frequent failovers).

**The simulation's check for two sums passed over 2,000 seeds because it was never called.** Three planted bugs went undetected,
which showed that. Every commit now requires that the check saw its sum. It then found:

- A client whose request was withheld for one window got that of the next.
- An unpaced gradient overtook a paced one.
- A client with slots only beyond `max_steps` counted as proof that no sum was complete.
- So did a pause that was set after the window had opened.
- A gateway ignored a gradient that arrived between the forward and the backward half of a repeated request. Its client then
  announced its departure, and the leader took the sum for incomplete. That gradient now counts.

The check exempts a sum whose client has lost its disk, but missed a loss while the gradient was in transit. It now follows
each gradient from its sending, and grants the exemption only across a failover.

One seed in 10,000 wiped the disk of a window's only client. Its missing record counted as proof that no later sum was complete either,
which exposed another client's. Only a client that is sure now ends the search.

Other seeds found a progress timer that ran while the leader held the request back, a departed client that stayed awaited for
an empty request, and a tail whose holes became skipped slots that were not drawn.

## Measurements

`python -m benchmarks.event_cost`, one run each, alternating, at a load of 15 to 70 on 32 cores. Uploads are relative to the
same version without an event (3.40 and 3.15 GB), because the new one also compresses.

| Event | 77b8ade: time | Gap | Upload | Now: time | Gap | Upload |
| --- | --- | --- | --- | --- | --- | --- |
| None | 76.9 s | 1.4 s | | 71.6 s | 1.4 s | |
| 11 unreadable samples | 101.5 s | 4.2 s | +1,547 MB | 73.9 s | 1.8 s | +0.002 MB |
| Departure, timeout 12 s | 92.8 s | 15.1 s | +269 MB | 88.3 s | 14.2 s | +1.9 MB |
| Departure and return | 97.7 s | 14.5 s | +538 MB | 87.7 s | 13.4 s | +2.3 MB |
| Outage of 90 s | 163.2 s | 88.9 s | +1.1 MB | 118.8 s | 45.3 s | +1.9 MB |

A run's longest gap hides that of a return behind its departure's. So a second pair of runs, side by side, measured the longest gap that contains each
kind of entry. Their times were within 2 s of those above.

| Commit gap | 77b8ade | Now |
| --- | --- | --- |
| An unreadable sample | 4.4 s | 0.9 s |
| A departure, timeout 12 s | 15.0, 15.1 s | 13.2, 14.6 s |
| A return | 5.3 s | 0.6 s, and 0.8 s after a deferral |
| An outage of 90 s | 87.9 s | 44.9 s |

That Task's weight gradients are tiny. A window that is trained again uploads all of them again, so large windows stop training
once a client has been silent for 1.5 heartbeats. Selecting an undisturbed window of 32,768 rows takes 1.5 ms instead of 1.1.

New fixed-point units still end the attempt, because they are rare. `outages.toml` needed none in 117,188 steps,
nor did `xray.toml` in 96 steps with 12 clients. The X-ray example, with
its 32-bit words and 64-pixel phantoms, needed one in 64 windows, at step 216 of 512, after its gradients had shrunk.
