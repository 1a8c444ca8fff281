# Early stopping and continued runs

## Early stopping and P6

Evaluations run beside training and skip checkpoints that come too fast. Stopping when a bad result arrives would make the
last step depend on a clock. With early stopping, no window trains past a checkpoint until its evaluation has.
The decision is part of applying `RecordEvaluation`: a separate
`StopRun` from the leader could be lost in a failover between the two entries.

| Option | Verdict |
| --- | --- |
| Open no window past the checkpoint | The first version, free with 1 x 1. A pipeline waits for the longest stall three times: to drain, to evaluate and to fill. |
| Commit on, unless this evaluation could be the last | No wait at most checkpoints. But whether a client that departs later is in the result depends on timing. Fixing that set at the next checkpoint delays every result by an interval. |
| Train the windows in flight, and hold their update | 340 s for the reference epoch. But a departure waits for complete gradient sums to commit, and those would wait for an evaluation that needs the departure. |
| Open the windows, and hold their training | **Chosen.** A stop discards their uploads. |

The reference epoch with an evaluation every 10,000 steps then took 515 s, with a longest commit gap of 33 s. Each figure is one
run at up to 2,929 x 8, on 32 cores at a load average of 40 to 70. The first option was not measured with a pipeline.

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

## Comparing results of different clients

Omitting only departed clients made the stop independent of timing, but not right. One clinic with hard samples was offline for one
evaluation, whose pooled loss then stayed the best, and a run that was still improving stopped.

| Option | Verdict |
| --- | --- |
| Evaluate the best checkpoint again on the current clients | Exact for any metric. With 900 clinics the sets often differ, so it doubles the validation traffic, and `export --best` cannot do it. |
| Substitute a missing client's previous value | Penalizes every result during a permanent departure. |
| The weighted mean of the common clients' own values | **Chosen.** Needs only the ledger, and is exact for loss and accuracy. For an AUROC it ignores pairs across clinics. |

Records carry a flag for the new rule, because replaying an old ledger with it could revive a run that had stopped.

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
  epoch. Letting the guard judge it then was not enough: its members were still those of the old run's last seconds, so it lacked
  later clients and data, awaited revoked ones, and kept a short outage for the whole epoch. Opening a new epoch instead would use
  the borrowed samples twice. `ReopenEpoch` counts again and keeps only the head, which a client finds in its new list by id.
- Trainers and clients kept the old `training.epochs` until they restarted, so a restart changed the weights. They now load the Task again.
- Only `lr` came from the new schedule. Taking all of the new group would erase an optimizer's own values, such as Prodigy's `d`, so a
  dry run of the whole schedule finds the keys that it sets.
