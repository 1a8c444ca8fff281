# A leader that cannot work

## Problem

Raft only knew whether the consensus process ran. With the leader's trainer, coordinator or one gateway stopped, nothing
committed for 375 s while the status said "training". The same held for a leader that was cut off from its clients, and a
leader on a 10 IOPS disk kept its term. With the old leader's consensus process stopped, its coordinator still answered as the
leader, and `gpsl export` wrote step 481 of a finished 1,563-step run.

The target is a takeover within 15 s, and no election for a 24 s step, an overloaded machine or an outage of the clients. So
no timeout on commits can work. Only the chosen designs were built; the others were rejected by the arguments given.

## Processes

| Option | Verdict |
| --- | --- |
| Heartbeats alone | An event loop that copies a state of gigabytes, or a call that holds the GIL, is silent for as long as a stopped process. Every successor would do the same work, and lose its term in turn. |
| Heartbeats, or a rise in the process's CPU clock | Chosen. A stopped or deadlocked process uses no CPU time at all, and a starved one some. Only a spinning one needs the long timeout. |
| A fixed deadline for a step | Steps take from 1 ms to minutes. A multiple of the longest earlier one, with a floor and doubling after a miss, needs no setting. |

The first plan restarted the whole replica. But a restarted consensus process needs every peer, or a leader, for recovery: with
one of three replicas dead, healing a hung trainer would have stopped a cluster that still trained. So only the trainer and the
gateways are replaced, and a hung coordinator is killed only while all peers are connected.

## Disk

The old rule fired only if no write ended for 10 s, and a 10 IOPS disk ends one every second. An absolute limit on latency
would depose leaders for ever on uniformly slow disks. The followers can commit an entry without the leader, so the time by
which the leader's write trails the commit is already a comparison, and it is zero when a transfer would not help.

## Clients

| Option | Verdict |
| --- | --- |
| Compare the replicas' counts of live clients | Needs heartbeats every 2.5 s instead of 10: 24,000 messages a second at 10,000 clients. The counts also differ all the time, and after an outage for as long as TCP backs off. |
| Clients report the replicas that they miss | The same heartbeats, and a report that an outage delayed looks like a fresh one. |
| Followers probe up to 16 clients that a commit waits for | Chosen. It sends nothing while commits flow, and covers one missed client as well as all. |

Three details came from thinking through false alarms. A probed client writes to all replicas, because a client that is
downloading weights has nothing else to send to the leader. It is told to reconnect before the evidence counts, which also
repairs a silently dead connection in seconds instead of 50. And a replica remembers the clients that it missed: otherwise two
replicas that each miss one client would alternate every 12 s, restart the departure timers each time, and never commit.

## Reads

A lease would depend on clocks, and a stopped process is exactly what breaks it. ReadIndex costs one round trip between replicas
for each operator request. Changes go through it too, since a refusal or a repeated change is also a read.

The false "waiting for a leader" of wide runs was the operator's 3 s timeout on a busy leader. A longer timeout for every
replica would have slowed each failover, so the operator waits longer only while followers name the silent replica.

## Measurements

Three replicas and six clients as real processes on a shared 32-core host, from the fault to the end of a short run unless noted.

| Fault of the leader | Time | Elections |
| --- | --- | --- |
| Trainer, gateway or coordinator stopped | 6.5 to 7.1 s | 1 |
| Cut off from all clients | 9.2 and 10.3 s | 1 |
| 0.9 s added to each fsync | 8.8 s to the takeover | 1 |
| A step that never ends | 70 s, including the new trainer's start | 1 |
| A 24 s step; all clients frozen for 25 s | | 0 |
| The whole cluster on 2 cores beside 12 busy loops | | 0 |

The simulation found one needless election: when several replicas each missed a client and the outage ended, a follower became
eligible while the leader's evidence was minutes old. A fall in a follower's count of missed clients now clears the evidence.

## A test that passed by luck

With the new faults in the consensus simulation, the planted bug "acknowledge before the blob write" took 123 s to find. It had
only ever been caught by a rare crash. The workload now checks the leader's blobs at each commit, and finds it at seed 3.

## A sticky device error

Every exception in the trainer paused the run. After a CUDA error the context is unusable, so `gpsl run resume` failed again on the
same leader. Handing over at every exception would delay each ordinary Task error by several elections. The exception's type does not
tell the two apart: `torch.AcceleratorError` is missing in the oldest supported PyTorch, and cuBLAS raises `RuntimeError`. So the trainer
synchronizes its device after an exception. A device-side assertion, as for a label out of range, is sticky on every replica, so a
second error on one replica at one step pauses the run. With 3 replicas that took 17 s. The tests emulate the device on the CPU.
