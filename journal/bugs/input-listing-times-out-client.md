# The listing of inputs timed out healthy clients

On an overloaded host with `departure_timeout_s = 4`, clients without ids with 397 and 1,340 samples departed as `no_progress` during an inventory.
One with 10,724 samples needed up to 70 s for its inventory.

**Cause.** An inventory of 1,340 samples through `load_batch` takes 1.06 s of CPU, and took 0.04 s in 0.4.0. The listing of inputs is 90% of that.
The first guess was that its time is not reported. It is: 97% without a network. Neither the snapshots of server-side values nor the use log showed in the profile.
Three gaps in the reports are older, but mattered little while an inventory was short:

| Gap | Fix |
| --- | --- |
| After each heartbeat interval of loading, a report blocks for up to another interval, which nothing reported. That fits the departures after 10 to 15 s, but was reproduced only on a fake clock. | `LoadTimer` reports all time between two loads in which the event loop has not run. |
| The other simulated clients of a process reported nothing. | They send the same report over their sessions. |
| A listing may take 60 s for each dataset, but the leader excluded only 5 timeouts, here 20 s. | The [limit](load-time-limit.md) is at least 150 s. From a timeout of 30 s on, it is unchanged. |

| Rejected option | Reason |
| --- | --- |
| Shorten the listing with the timeout | A busy host would skip all its validation samples. |
| Count a report's duration toward the next interval | Without a leader, a report would follow every sample. |
| New connections for each client of a process | Without a leader, each would wait for an interval in turn. |

**[Fixed later](slow-chunk-times-out-client.md).** No report interrupted the checks of a new `SampleLoader` (89 samples in the test), a probe of 64 labels, or a chunk of 32 rows, so each had to fit in a timeout.
At 0.2 s for a sample, the test therefore failed with timeouts of 4, 10 and 12 s, and uses 20 s.
The limit applies to the sum over all clients of a process.
