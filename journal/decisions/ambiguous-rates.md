# A changed horizon beside the Task's own rate changes

**Problem.** A continuation or a client's entry gives the rates of a run that always had the new `total_steps`. 0.4.0 classified the Task's own changes as
warm-ups, cooldowns, decays or minima by their shape. A reduction at `total_steps - 3` and one at a fixed step
[leave the same record](../bugs/continuation-keeps-horizon-reduction.md), so no classifier can be right. A change under 0.3.0 left no record, and was undone.

| Option | Result |
| --- | --- |
| Refuse after any recorded change | Rejected on paper: it refuses `ReduceLROnPlateau` and changes that the scheduler overwrites, and misses 0.3.0's |
| Let the Task declare its intent | Rejected on paper: a paused run would need new code at every clinic |
| An option of `gpsl run continue` | Rejected on paper: a client's entry has no command |
| **Compute both candidates, and pause if they differ, until `cluster.assigned_rates` chooses** | Chosen. It can also be set before the run. |

A reduction inside `ReduceLROnPlateau.step` follows from the loss, so both candidates have it. A replay of the old schedule must give the committed rate. Any
difference counts as one more assigned change, which covers 0.3.0 without emulating it, and a scheduler that reads the losses.

**Wrong guesses.**

- Repeating every change as a factor. After a warm-up from 0 beside a cosine with `eta_min`, that gave 0.053 instead of 0.172. An increase is now repeated as its value.
- One tolerance of 1e-4. At the end of a cosine of 10,000 steps with `eta_min`, an earlier reduction by 10 moves the rate by about 2e-6 of itself. Floats now have 1e-10.
- A scheduler that draws random numbers was refused, because the two candidates differed. The replay was unseeded, in 0.4.0 too.

**Result.** 15 schedulers, with and without `ReduceLROnPlateau`, each in a continuation, an entry and a pipelined continuation: all 90 continue without a choice.
69 have the rates and weights of 0.4.0. The others are random, or 0.4.0 refused them.

**Cost.** An entry at step 60,000 of the reference's 117,188 takes 4.7 to 5.9 s of CPU instead of 3.3 to 3.6 (three runs each, on a loaded machine). A reduction at a fixed step now needs the choice too.

**Limits.** A multiplication of a rate of exactly 0 leaves no trace, and neither does an unrecorded change before a schedule that ends at 0.
The records of 0.4.0 have no source, so one that fits the factor of the Task's `ReduceLROnPlateau` counts as its reduction.

Neither limit can be removed: the first changes no value, and the second stores the same state as an ordinary decay to 0, which must continue.
A Task without a scheduler keeps its rate, even one from the old `max_steps`. No rate is recomputed there, and a pause would also stop every reduction at a fixed step.

**Second check.** 19 schedulers in 57 random histories of four entries and continuations, with and without a factor, and four schedules of 30,000 steps:
none paused, and all rates equal a plain loop's to 1e-6.
