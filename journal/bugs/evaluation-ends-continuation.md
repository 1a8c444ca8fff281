# `gpsl evaluate` ended the previous run's continuation

Found by a trial of the experiment commands by a model that acted as a new user. After an evaluation, `gpsl run continue` was refused for good, so the optimizer state of a finished run was lost.
Release 0.5.0 only warned, and outside a terminal it did not ask.

**Cause.** An evaluation is a run, and each new run replaced the `RunState` of the previous one with a summary.

**Fix.** The state keeps the last training run while only evaluations follow it. `gpsl run continue` then proposes `ReopenRun` with the continuation, or neither if that is refused.
The audit and the rebuild of a chain file skip the evaluations' entries. The run keeps its initial weights, since a trial may still need them.

Clients refuse a package that was signed before the evaluation's, so the command signs the stored statement again, which keeps the clinics' approvals.

| Tried in [unreleased work](../decisions/unreleased-speed-work.md) | Why it was changed |
| --- | --- |
| Suspend at every evaluation in the ledger | A replay of 0.5.0's entries would keep initial weights that those entries have released, and a deletion would release them twice. `StartRun` now says whether it suspends. |
| Sign whatever valid package the leader reports | A leader could get replaced code signed again. The bundle now records the signing time of its last training run, and refuses an earlier one. Another copy of the bundle has its own record. |
| A separate request for the reopening | A refused continuation would still have changed the current run. |
| The queue passes a failed run, which can be resumed later | A feature. A failed run that holds the queue loses nothing. |

My first version failed at 1 of 120 fresh seeds: a restart checked only the current run's chain file, so the suspended run's could have a gap. It now checks both.
Another seed was the checker's error. It compared a `gpsl run set` that changed nothing with a run that had started before its confirmation.

**Cost.** Not measured. A snapshot holds one more `RunState` during evaluations. Ledger format 7 has the new entry. A run that 0.5.0 has ended stays ended, and so does one that a later training run follows.

**Tests.** tests/simulations/cluster/test_reopened_runs.py compares every batch and weight with the reference under random faults. tests/deployment/test_experiments.py has real processes, packages and audits.
