# Timers across failovers and operator commands

## Failovers

Timers belonged to one term. With a timeout of 12 s and a failover every 6 s, one dead client blocked a run for as long as that lasted.

| Option | Verdict |
| --- | --- |
| Wall-clock times of the last contact | Time without a leader would count, and clocks differ. |
| Followers time their own connections | They see contact but not progress, and a restart loses the timers. |
| Record all timers | A steady stream of entries for 900 clients. One failover could also drop a slow, healthy client, whose work it discards. |
| Record only timers that no client has reset in this term | **Chosen.** No entries in a healthy run, and a single failover still restarts a timer. |

A term passes on at most half of the time that a client had left. So a client that returns during a failover has time to
connect, and any fixed term length still reaches the timeout. The same fault now lets 383 steps commit in 60 s, instead of none.
Terms shorter than 1 s record nothing.

## Operator commands

Every command ended the attempt, while the progress timers ran on. 40 renewals, 0.7 s apart, stopped all commits and dropped a
client that needed 2 s for a request. A list of harmless commands would go stale, so the leader compares what the attempt depends on
before and after each command. Crediting replies to discarded attempts cannot work, because a client cancels that work without
replying. A discard by an operator restarts the progress timers instead.

## A silent gateway

The timers ran until a gateway had used no CPU time for 2 s. With a timeout of 3 s, the simulation dropped a client that
reconnected to a stopped gateway. A gateway that used CPU time but reported nothing never suspended the timers, and kept
its leader for 60 s. Every gateway answers a reachability round each 0.4 s, so its silence alone now suspends them, after one
heartbeat interval (at least 0.5 s, at most 2 s).
