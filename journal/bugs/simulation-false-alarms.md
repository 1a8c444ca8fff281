# Two defects of the cluster simulation

A sweep of 11,000 fresh seeds flagged four. Three came from the simulation itself.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 111003119, 111010396 | The simulated client needed its saved sample list to reopen a continued epoch, so it was refused for ever. A real one needs none after an append. | It then builds that order without the list. |
| 111002017 | One corrupted log record hid the next, which the fault injector then failed to locate. | It lists the intact records again. |

**Test.** `test_rare_fault_sequences_break_no_promise`. **Cost.** None.

**Open.** In seed 111010870, a leader resumed from a pause of 2 s and deferred a client during its handshake. The client had been silent for longer than the opt-in
`deferral_timeout_s`, but a new leader would have granted it time to join. An exemption in the checker was undone, because an independent review showed that it was too wide.

**Later.** That [was fixed](resumed-leader-defers-client.md). New ledger entries change a seed's faults, so each fix was reverted on 0.5.0 to see whether its seed
still fails. 111002017, 111003119 and 111010870 do. 111010396 does not, and 111003119 alone now guards their common fix.

Later ledger entries shifted the random faults of 111010396: its operator now stops the run before the first commit, and no promise is broken.
It still runs, with that as its expected outcome, and 111010398 took its place among those that must commit (111010397 draws a stop too).

A review of the tests called that seed picking: neither seed continued a run, which the defect needs. 111010398 stays pinned, but does not guard that fix.
tests/simulations/cluster/test_continued_state_loss.py scripts the sequence: the run ends, each client loses its state and gains a sample, and the run continues.
With the fix reverted, all three of its seeds never finish.

With `--slow-loads`, seed 7200527 reported the departure of a healthy client. A pause of that client had postponed its load, so it was blocked until the departure, and the checker counted the load from its injection. A load now counts as a fault from its real start too.
