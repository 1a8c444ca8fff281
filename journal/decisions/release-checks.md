# The last checks of 0.6.0

They ran at bc6ea079. The only later change of the source undoes [a signal reset](../bugs/process-pool-hangs-command.md).

| Check | Result |
| --- | --- |
| The [history check](history-check.md), with 3 and 5 replicas, the store, shifts, delivered Tasks, the queue, disk faults and power losses | 17 runs, 10,944 steps, 775 faults and commands, 70 failovers, no violation. It detected its 35 planted errors. The run on slow links was checked unfinished, at its time limit. |
| The scripted cases of 0.5.0 and earlier releases | All 283 that ran pass. `override_reuses_term` was ported to pass `--accept-loss`. The accuracy cases are below. No case ran with `--control`. |
| Runs that 0.5.0 paused, with and without a store, and with upgraded, former and mixed clients | All 6 continue to the weights of an undisturbed run, and pass their audits. |
| 1,000 fresh seeds each of the cluster simulation, the same with a store, and the consensus simulation | No violation |

Of the accuracy cases, `high_adam_rate` passed at 853a9a61, and `unscaled_input_column` [failed by chance](accuracy-case-noise.md). `default_loses_on_small_dataset` exceeded its time limit on two shared cores, and the other `default_loses` cases did not run.

## Reports of an earlier history check, at 0195a27b

| Report | Cause |
| --- | --- |
| A lookup omitted the uses of a queued run. | The harness had deleted that client's records. The lookup answered "unknown", and named only the latest missing run. The checker now accepts that if the run's records are absent. |
| A run in shifts made no progress for 150 s. | A client had lost its state and changed its data. By the code, the drop guard withheld its departure until the timeout of 24 hours. The status named the client and `gpsl clients drop`. This was not reproduced. |
