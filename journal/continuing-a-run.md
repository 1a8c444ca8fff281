# Early stopping and continued runs

## Early stopping and P6

Evaluations run beside training and skip checkpoints that come too fast. Stopping when a bad result arrives would make the
last step depend on a clock. With early stopping, no window opens past a checkpoint until its evaluation has committed.
That drains the pipeline once for each checkpoint. The decision is part of applying `RecordEvaluation`: a separate
`StopRun` from the leader could be lost in a failover between the two entries.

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
