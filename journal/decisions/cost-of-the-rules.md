# What the rules of 0.5.0 cost

**Question.** The new rules check every used row, every validation batch and every dataset call. Do they slow training?

Three alternating runs each on 32 otherwise idle cores, in the order of the runs. Every audit passed.

| Measure | Candidate | 30b5bc1 | The candidate |
| --- | --- | --- | --- |
| Reference epoch, seconds | 7579046 | 235.7, 225.3, 225.3 | 225.3, 222.1, 222.1 |
| Its CPU seconds | 7579046 | 1,597, 1,379, 1,372 | 1,095, 1,082, 1,105 |
| 900 clients at 1 × 1, steps/s | a1e68de | 17.3, 18.7, 18.2 | 16.8, 17.1, 17.4 |
| The Task of docs/tasks.md, 10 epochs with a leader kill, steps/s | a1e68de | 45.1, 45.9, 56.7 | 48.4, 44.3, 45.7 |

The reference has the same batches and accuracy. We expected more CPU time, and it fell by a fifth. The deleted probes of the inventory and of
validation are the likely cause; we did not measure each change alone. Exact steps are 6% slower, and we have not profiled that.

**Where the rules do cost.** Many tiny epochs pay the inventory's checks each time. Two clients with 130 samples, 85 of them unreadable, took 39.8 s
for 20 epochs instead of 33.0 s (one concurrent pair on a loaded machine). In a profile, the snapshots of server-side values took a sixth to a
quarter of the clients' time. Datasets without ids pay more, because their inputs are listed in each epoch: about 9 s for 400,000 table rows.

**A cost that we missed at first.** With many equal inputs, the use log loads nearly every sample again, and did so one row at a time. An epoch of
30 million rows with 35 distinct inputs had not finished after 15 minutes, and those loads were 90% of the clients' profile. They now run in batches.
Only a match is taken from a batch; any other row is still loaded alone before the client departs.
