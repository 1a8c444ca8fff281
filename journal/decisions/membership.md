# Timeouts, the drop guard and returns

The rules look simple: depart a client after a timeout, unless too many would go. Most bugs that the fault tests
found were here, and nearly all dropped a healthy client. None broke P1 to P3.

| First version | What went wrong | Found by | Now |
| --- | --- | --- | --- |
| The guard counts expired clients | The clients of one outage expire at different ticks, so the first 5% would go before it trips | Design | It also counts those halfway to their timeout |
| Timers expire at exactly the timeout | Contact is known to one heartbeat at each end, so a shorter outage could drop clients | Reading | Two heartbeat intervals of slack |
| The guard is checked anew at each tick | When an outage ends, the last 5% to reconnect are within the limit, and long expired | Real processes | Their timers restart when the guard lifts |
| Progress timers run between attempts | A slow leader's time was charged to a client that was asked nothing | 4 of 10,000 seeds | They are suspended |
| A tick counts for 1 s at most | With a 3 s timeout, two pauses of the leader dropped a client | 1 of 10,000 seeds | 1% of the timeout, or 0.25 s |
| A paused leader's timers continue where they stopped | A client returned from a near-timeout just as the leader paused for 4 s, and was dropped before its input was read | 1 of 100,000 seeds | A long pause restarts the timers |
| The gateway only stops heartbeats to a silent client | New requests kept resetting the client's own silence counter, so it never reconnected | 1 of 1,000 seeds | It closes the connection instead of sending |
| A departed client cannot time out | Once it was in a pending boundary step, the run waited forever | Code inspection | It counts as present, and then sits out that epoch, since the head draw would choose it again |
| A mismatched tensor layout departs at once | A client with 60% of the pool left with "0 samples dropped" | Real processes | The guard's sample limit applies |
| A client may report any sample count | A labels file without rows took half of the pool out of the next epoch, with no drop and a passed audit | Following the guide | A dataset that becomes empty is an outage. One that was always empty is allowed, for a clinic that only validates. |
| The gateway trusts its chain file | A flipped byte on the leader got the client blamed and dropped | Real processes | Links are verified when a session opens |

Before the first epoch the guard cannot weigh a silent client, so the one with half of the pool can time out. Waiting
for the operator whenever any client is silent would block nearly every start at 900 clinics, and the operator's drop
excludes a clinic for the whole run, while a timeout lets it enter the next epoch. So that stays, and the departure says
that its samples were not counted. That was wrong, and [one guard for every loss](drop-guard.md) replaced it, as well as
the rule for unreadable datasets below.

## Returns

Readmitting on any contact lets a connected client that never answers cost one timeout after another. The leader
sends an offer, which the client accepts only after reloading its dataset and matching the digest. A client that
timed out with a reported problem, or for the second time without progress, waits for the next epoch.

## An unreadable sample or an unreadable dataset

Dropping every sample that raises would let a storage outage empty a clinic, sample by sample, past the guard. A cap
on drops would eject a clinic with many corrupt files. Instead, after a failure the client probes 32 evenly spaced
rows. If none is readable, it reports an outage and the ordinary timeout applies.

## What a Task can do to P6

Tasks in common PyTorch idioms showed four silent errors that the audit cannot see:

- A network built in `__init__` was shared with the evaluator, which loaded a checkpoint into the live model.
  The evaluator now has its own Task instance.
- `__init__` ran with unseeded generators.
- A parameter in both halves was updated at a moment that depended on timing. It is refused.
- A dataset with a private generator gave the backward pass other inputs than the forward pass (220 of 220 times
  with tuple inputs). It is refused when the dataset is probed.

A fifth came later. Datasets were constructed with a seed for each epoch and another for validation, which was right for
P6. But `random_split` in both methods then gave a new split each time, and validation samples were trained on. One seed
for all constructions fixed that, and broke the opposite case as silently: a Task that subsamples with `torch.randperm`
trained on the same 9 of 201 samples in every epoch. The two differ in whether `load_validation_dataset` draws random
numbers, so the client checks that before each later epoch, at the cost of one more call. Only then is the seed shared.

## A return that cannot succeed

Simulation seed 102035 never finished. A departed client that had lost its old sample list answered each offer to return with `Leave`.
That arrived just after the next epoch had opened with the client in it, voided the opening, and led to another offer. Reporting a
problem instead of leaving cured that seed and broke two others in 20,000: each failed offer also discarded the client's work for the
boundary step. So a client that the pending epoch counts on now gets no offer. With both changes, seeds 0 to 19,999 pass.
