# Subpackages by job

## Problem

`trainer/` had 54 files in one directory, `client/` 48, `model/` 45 and `coordinator/` 37. A reader could not tell the step loop from the code that
restores a scheduler. The tests had no directory for `gateway`, `ledger`, `model` or `protocol`.

## Decision

One script moved the files and rewrote every import, dotted name and path. The coordinator, the gateways and the trainer are now below `replica/`,
with their internal messages, and an import contract keeps them independent of each other. `protocol/` keeps only what crosses the network.

## Names that stayed

| Proposed | Kept | Reason |
| --- | --- | --- |
| `task/` | `model/` | The examples of 0.4.0 import `gpsl.model.task`, `gpsl.model.metrics` and `gpsl.model.loading`, and users copy the examples. A rename would break those Tasks, and the edit would change their code digest in the middle of a run. Forwarding modules would be code that only keeps old programs running. |
| `wire/` | `protocol/` | It is the standard term, and the package has that one job now. |
| `consensus/log/` | `log.py`, `log_segments.py`, `metadata.py` | The manual documents `gpsl.consensus.log_segments.read_entries`. |
| `tests/replica/trainer/tasks.py` | `tests/training/tasks.py` | The ledgers of the released fixtures name that module as their Task. |

## What failed

The script missed one module name that a test built with an f-string. It was the only failure among 4,536 tests.

## Optional algorithms

| Algorithm | Its interface | What the rest knows |
| --- | --- | --- |
| Automatic schedule | `ScheduleController`, selected by `schedule.limits.create_controller` | The `WindowSchedule` that each commit returns |
| Trial | The same, as `TrialController` | That a schedule may abandon its run: `may_abandon_run`, `awaits_verdict`, `abandons_run` |
| Integrated update | `StaleUpdater` | That a step can measure the loss's curvature |
| Deferral | `Deferrals` at the leader, and `RunState.find_required_clients` | Its ledger entry, and the sampler's counts of missed rows |

Import contracts enforce these. Messages for users still name the trial, and so do `gpsl plan` and `gpsl tune`, which model it. The audit replays
deferral with its own code on purpose. Deleting the four was rejected: they are documented, and the reference would take hours without them.

## Renames

"Schedule" now means only the window schedule. The epoch's sampling state is its `EpochSampler`, and a learning rate has a scheduler.
A script renamed the tokens, and a comparison of every struct's encoded field names before and after showed that no stored or wire name had changed.
`void_keys` and `borrowed_samples` stayed. The first is a stored field of a dataclass, which cannot have another encoded name without msgspec, and
`gpsl.sampling` needs only NumPy. The second is a documented key of `summary.json`.
