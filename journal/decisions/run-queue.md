# The run queue, deletion, and evaluation as a run

## Problem

An operator had to be at a terminal when one run ended in order to start the next. No run's checkpoints could be removed: a ResNet-18
state is 130 MB on each replica. An existing model could be validated only by training it for a step.

## The queue

| Option | Why not, or why |
| --- | --- |
| `gpsl run start` waits, and then starts the run | It dies with the operator's terminal, and two waiting commands race. |
| Every replica starts the next run when it applies the end of the last | Whether a final evaluation is due depends on the loaded Task, which is not replicated state. |
| **`QueueRun` holds the complete `StartRun`, and the leader proposes that later** | Chosen. The audit, the row store and the clients see an ordinary `StartRun`, so none of them changed. |

`QueueRun` adds the blobs, and `StartRun` inherits those references. The sample order and the name are fixed when the run is queued.

The leader waits 3 s after the end. A client gets a run's last links only while that run is announced, and a new leader would otherwise
replace the run before any client had joined. A client that is offline in that time lacks them, as after `gpsl run start`.

Requests are repeated after a failover, which needed two guards. The state keeps the ids of cancelled runs, or a late repetition of the
start would queue a deleted run again. And `DeleteRun.is_queued` states what the operator saw, or a repetition that arrived after the
run had started and ended would delete its model.

The first `gpsl run wait` read the status and then the list of runs, and mistook a run that started between the two for a past one. The
status now has the queue's ids.

## Deletion

The audit reads only the ledger, so every entry stays, with the package's digest and signature. Only blobs go.

Setting `ClusterState.run` to None for the latest run was rejected without a trial. The last known sample counts and the split summaries
pass from run to run through it, and no process expects a run to disappear. The latest run is marked instead. Its package and client-side
weights are released by the next `StartRun`, since a restarted trainer must load that package to become ready.

A `PastRun` lists the references that it still holds. Writing that list showed two that no release had ever freed: the client-side weights of the planned
windows, and the initial weights of a run that was stopped before its initialization. The simulation deletes all runs and requires that no other reference remains.

## Evaluation

| Option | Why not, or why |
| --- | --- |
| A new request beside runs | It would repeat the delivery, the policies, the sessions and the failover of a run. |
| `max_steps = 0` | The Task sees that value, and a scheduler with 0 total steps raises. The run would be finished before its evaluation, and a finished run waits only 45 s for a disconnected clinic, even outside that clinic's hours. |
| **A run with `is_evaluation`, which its `RecordEvaluation` ends** | Chosen. The evaluation is a required one, as with early stopping: it covers exactly the clients that have not departed. |

The cost is that the previous run can no longer be continued, and that clients list their training data. A [trial](../bugs/experiments-user-trial.md) has what followed.

Two effects on the split history were found by reading, and have tests:

- An evaluation's inventory would have counted as training. One evaluation with another split would then have cost all later ones most of their samples. Clients now mark that history.
- Initial weights count as trained by all earlier runs. After two Tasks with different data, an export of either would have had no sample left. `gpsl export` now records the
  file's digest and run in the operator's bundle. Metadata in the file was rejected: it survives further training elsewhere, and makes equal weights differ in their bytes.
