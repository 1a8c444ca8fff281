# Early stopping and continued runs

## Early stopping and P6

Evaluations run beside training and skip checkpoints that come too fast. Stopping when a bad result arrives would make the
last step depend on a clock. With early stopping, no window opens past a checkpoint until its evaluation has committed.
That drains the pipeline once for each checkpoint. The decision is part of applying `RecordEvaluation`: a separate
`StopRun` from the leader could be lost in a failover between the two entries.

## Which clients an evaluation covers

Waiting for the evaluation was not enough, because the evaluation had its own timeout: 45 s for a disconnected client, and
none for a failed request. With one small client killed for 50 s, a partial score became the best one, and a run on real
processes ended at step 180 instead of 200. The ledger had no departure.

| Option | Verdict |
| --- | --- |
| Ignore a partial result | The count of unimproved evaluations still depends on timing. |
| A longer timeout of its own | It omits a client without a membership event or the drop guard. |
| Ignore every result that omits a departed client | One permanent departure disables early stopping. |
| Await the clients under the windows' timers | **Chosen.** The cost: a client whose validation always fails departs from training too. |

The evaluation reads the proposed departures as they change, instead of restarting at each one, which could starve a long
evaluation of many clients. It restarts only if the membership changes while the trainer computes the metrics.

Two more dependencies on timing had the same effect:

- An outage of part of a client's storage removed samples from the score. A burst is now retried until the departure timeout, as in
  training. The previous evaluation's count is the baseline, so permanently corrupt samples cost one timeout, not one for each checkpoint.
- `gpsl run continue` reset the count before or after the evaluation of that step, whichever committed first. That evaluation
  now never adds to the count.

## What "another rate" means

| Option | Verdict |
| --- | --- |
| An absolute rate | The Task has several: two halves, parameter groups, a scheduler. |
| A factor on the saved rate | A finished cosine schedule is at 0, so more epochs would silently train nothing. |
| A factor on the Task's schedule, rebuilt for the new total | **Chosen.** With a constant rate, one epoch plus one equals two, bit for bit. |

The stored training state does not change. Until the first new commit, the replicated state holds the previous total and
factor, and every `Restore` rebuilds the schedulers from them.

## What the first version missed

- Client layers that had finished stayed frozen in the continued run. The windows without a backward phase were already
  planned far ahead, and a planned window never changed. A continuation now discards all but the first.
- The epoch after the last opens without the drop guard, because it only lends samples. A continuation makes it a real
  epoch, so the guard judges it before its first full step.
