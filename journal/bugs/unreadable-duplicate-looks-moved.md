# A used duplicate that becomes unreadable looks like a move (open)

Found by tracing an intermittent set-up failure of the case `failover_omits_drop_from_event_log`, whose 400,000 samples are equal. 0.5.0 has it too.

**Symptom.** A client without ids reported that its samples had moved, although one used sample had only become unreadable.

**Cause.** When an input recurs, the use log loads its earlier index again. An unreadable one does not show that the two are duplicates.

**No fix.** A file that was renamed from the used index to the new one gives the same two loads, and would then train twice. Departing is the safe answer.

**Test.** `test_used_duplicate_that_becomes_unreadable_is_no_move` (`xfail`).

The case's set-up also fails if its one-time fault hits a sealed window, which then waits for `accept-loss` as documented. It failed in 2 of 12 runs on 0.5.0, and in 4 of 12 on this release.
