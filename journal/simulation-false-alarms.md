# Three defects of the cluster simulation

A sweep of 11,000 fresh seeds flagged four. Each came from the simulation itself.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 111003119, 111010396 | The simulated client needed its saved sample list to reopen a continued epoch, so it was refused for ever. A real one without ids needs none. | It builds that order without the list. |
| 111002017 | One corrupted log record hid the next, which the fault injector then failed to locate. | It lists the intact records again. |
| 111010870 | A client lost its connection, and could not rejoin a paused leader. The checker called its deferral causeless. | A leader's pause does not count as time since the last fault of a client without a session. |

**Test.** `test_rare_fault_sequences_break_no_promise`. **Cost.** None.
