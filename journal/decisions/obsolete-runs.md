# Runs from before 0.6.0 do not continue

**Problem.** Each release had added code that let its predecessors' unfinished runs train on: seals for windows that 0.3.0 had summed without a record, two earlier layouts of the client-side update's state, and corrections of stored schedules.
That code ran once for each such run, and every later change had to keep it working.

| Option | Result |
| --- | --- |
| Keep it | Each redesign needs a path for six earlier releases. |
| Refuse by the run's recorded build | An upgrade records a new build, so a run that 0.3.0 started and 0.6.0 resumed would pass with its old seals. |
| Refuse by a missing setting | Runs that tests and tools construct lack those settings too. |
| **Refuse by the format of the run's first ledger entry** | One flag, which the decoder sets and every replay reproduces |

The leader pauses such a run before any request, and refuses its evaluation and its continuation. The error names `gpsl export` and `--initial-weights`.

**What stays**, because stored data needs it: the transitions of the old commands, the audit's rules for them, the digest of 0.4.0 that an export compares, and the checks that keep an old bundle from starting a second cluster.
`has_independent_seeds` also stays for now. Many tests construct settings without it, and its removal would change their random numbers.

**Tests.** Every unfinished fixture from before 0.6.0 is now replayed, audited and exported, and three are started on real processes, which must commit no step. The tests of their continuation are gone.
