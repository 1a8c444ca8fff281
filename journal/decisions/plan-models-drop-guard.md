# The plan models the drop guard and the overlapped replication

## The drop guard

**Problem.** With 20 of 40 clients offline half of the time, the plan gave 275 s for 100 steps, and `gpsl simulate` committed 4 in 480 s. The model applied
`max_drop_fraction` to each client alone, so any number of small clients could depart.

**Choice.** One sweep over the stall traces finds the periods in which the absent clients exceed the limit, by the coordinator's own predicate. No client leaves in those,
and the plan prints their total. Not built: a warning alone, which leaves the time wrong, and a scan of all links at each timeout, which is quadratic in the clients.

40 clients, stalls of 20 s, `departure_timeout_s = 4`, and a guard that allows 2 absences. One run each; all but the first were stopped after about 570 s.

| Clients that stall | Steps | `gpsl simulate` | 0.4.0 | Now | Now, with 0.11 s of work in a step |
| --- | --- | --- | --- | --- | --- |
| 2, half of the time | 400 | 161 s | 111 | 114 | 166 |
| 20, half of the time, with `max_drop_fraction = 1` | 187 | 570 | 882 | 531 | 750 |
| 6, half of the time | 164 | 570 | 80 | 311 | 603 |
| 10, for 30% of the time | 262 | 570 | 113 | 238 | 419 |
| 20, half of the time | 14 | 570 | 110 | 545 | 545 |

The plan names the guard in the last three rows only. It assumes separate machines, but the simulations shared 4 cores of an overloaded one. The last column
adds the resulting time for each step, fitted to the first row. Such short runs depend on which outages they meet.

The second row exposed another error: the model started a departure's timer at the first request, and the leader starts it with the silence. The limit also
includes two heartbeat intervals.

Runs above 2,000 windows add their outages separately. That calculation waited once for each window, but a blocked window waits in both of its phases. It now counts phases,
and is within 12% of the full simulation in 18 combinations of outages, batch sizes and schedules. Before, one differed by a factor of 10.

## The state's copy and write

The trainer reports the activation gradients, and then copies the server half's state, which is replicated during the backward phase. The model did both in sequence with that phase,
and gave exact windows the 15 MB of the stale update's state too. For the X-ray example on the clients of `xray.toml`, with a step of 50 ms, a step falls from 2.91 to 2.54 s,
and the epoch from 3.9 to 3.4 days. No run of that size was available to compare.
With 4 million server-side parameters and round trips of 1 s, the plan gave 60.6 s and 0.4.0 gave 62.6 s. One run on a loaded machine took 63.3 s, which cannot distinguish the two.

For a frozen client half on links of 4 Mbit/s, the plan gave 31.4 s for exact training, and 0.4.0 gave 133.5 s. One run took 32.0 s.

## The ledger's size

With the reference's 900 clients and no delays, the log files had 1,506,834 bytes after 300 exact steps and 2,302,339 after 900. That is 5.2 bytes for each further sample, and the chain file
adds 0.44. After 6,000 steps in windows of 100, they had 4,403,597 bytes, or 2.1 a sample beyond the same fixed part.
