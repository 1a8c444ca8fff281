# Faults and scale on separate machines

Loopback has no bottleneck queue, no real partition and no power loss. These runs used virtual machines of one AMD
EPYC type, with 4 GiB of memory a core, TLS and fsync on, and the deployment commands. Their traffic is tunnelled on
their own cores, and machine speed varies by up to 2x. Each figure is from a single run.

## Random faults

### Promises and checks

| Promise | Check |
| --- | --- |
| P1: a saved step has a majority, and exactly B samples | `gpsl audit`. Every link of every client's chain is in the final ledger, and all replicas' ledgers are equal. |
| P2: each sample once an epoch | `gpsl audit` |
| P3: one order without gaps; no weights before their commit | `gpsl audit`, and the chain comparison |
| P4: no silent drop, no biased batch | `gpsl audit` |
| P5: hypergeometric counts | `gpsl audit` |
| P6: timing never changes the result | An undisturbed run on the same machines has the same sample, weight and state digests in every window, and each client loaded the same rows. |
| Replicas and clients recover from an empty or old disk without an operator | Training continues without any operator command; no process exits without an injected fault. |

Not exercised here: the drop guard, malformed replies and the recovery override. Only later series had full disks,
departures and returns. No outage came near the departure timeout. The model has no dropout.

### Method

Each replica had its own 4-core machine, and 48 `gpsl client` processes ran on 8 machines with 6 cores. The synthetic
task had 1,000,003 samples, B = 256 and a 16 x 4 pipeline, so an epoch took about 8 s. Faults were drawn at random,
2.5 to 3 s apart on average, without waiting for recovery, except that a disk was replaced only while no replica was
recovering. A power loss killed all processes without closing their connections, and dropped the unsynced writes of
the state directory. The clients' records were on storage that kept its writes. The run was stopped after the last
fault, and then repeated to the same step.

| Fault | 3 replicas, `344751c` | 5 replicas, `be8c0c8` |
| --- | --- | --- |
| Power loss: one replica / a majority / all | 6 / 7 / 14 | 4 / 1 / 6 |
| Partition: two-way / one-way | 14 / 12 | 4 / 4 |
| SIGKILL: the leader / one process of a replica | 9 / 5 | 4 / 4 |
| Replica paused | 5 | 4 |
| Replica's disk wiped / rolled back / machine replaced | 4 / 1 / 1 | 3 / 3 / 0 |
| Client killed and wiped / power loss of a client machine | 7 / 6 | 2 / 8 |
| A majority's disks limited to 50 IOPS | 5 | 5 |
| 15% packet loss, with duplicates and reordering | 9 | 5 |
| **Total** | **105** | **57** |
| Of these, within 1 s after a commit | 60 | 36 |

The other faults arrived during the recovery from an earlier one.

| Result | 3 replicas | 5 replicas |
| --- | --- | --- |
| Steps, closed epochs | 174,084, 44 | 42,599, 10 |
| Terms | 46 | 16 |
| Time with faults, and undisturbed | 654 s, 348 s | 178 s, 80 s |
| Longest commit gap (several faults in a row) | 27 s | 12 s |
| P1 to P5 | passed | passed |
| Commits that a client saw and the ledger lacks | 0 | 0 |
| Windows that differ from the undisturbed run | 0 of 10,962 | 0 of 2,681 |

### Repeated after later changes

The 3-replica series ran again at `6788412` and at `b9eb499`, each with 111 faults
from the same two random plans. At `b9eb499` they included 22 power losses of replicas (11 of all, 4 of a majority),
17 partitions and 14 wiped or rolled-back disks. Over 70,023 steps and 47 terms, the audit passed, every commit that
a client saw was in the ledger, and all 4,408 windows had the samples, weights and state of the undisturbed run. The
longest commit gap was 11.9 s. The series at `6788412` passed the same checks over 78,414 steps. One at `e843294` was
abandoned halfway, unchecked, because the code changed again.

With packs and the native matrix product, it ran at `dacbf35` (114 faults, 5,814 windows) and at `18b5911` (113
faults, 23 of them power losses of replicas; 4,964 windows; longest gap 11.8 s). A further 29 faults at `dacbf35` used
the automatic settings and included 10 full disks. All three passed every check. On a full disk, a replica twice
exited instead of retrying, probably at a write to its chain file, and recovered after its restart.

### With unreadable samples and corrupt files

At `51c15ab` the task had 300,007 samples, for more epoch boundaries, and a fixed 301 of them were unreadable. Beside
the audit, a separate script compared the clients' records with that known set. A new fault flipped one bit of an old
log record or a checkpoint on one running replica, read it as an operator, and waited for the repair.

| | Faults | Faults and announced departures |
| --- | --- | --- |
| Faults; of these, flipped bits and departures | 137; 31 and 0 | 23; 3 and 8 |
| Steps, closed epochs | 60,860, 51 | 10,103, 8 |
| Unreadable samples dropped in those epochs | 15,351 | 2,353 |
| Longest commit gap (several faults in a row) | 19.9 s | 11.3 s |
| P1 to P5 | passed | passed |
| Windows that differ from the undisturbed run | 0 of 3,897 | not compared |

No read returned corrupt data, and the longest repair took 0.15 s. A leader with a corrupt checkpoint resigns, so that
read costs a failover. Four departed clients returned within their epoch.

A shorter series at `9dac6eb` also passed, although timing could still change the head draw after an unreadable
sample. Its 31 boundaries were too few: the cluster simulation, with 10 to 33% unreadable, met that in 2 of 600 seeds.

### With dropout, and a checker of its own

At `da8adf7` the task also had dropout, augmentation and server-side BatchNorm. A checker that imports nothing from gpsl
parsed the logs, chains and records itself; it or the audit detected each of 9 altered copies. 117 faults, 25 of them
power losses of replicas, broke no promise, and none of 4,491 windows differed from the undisturbed run. A further series
with 24 announced departures, a timeout and an outage behind the drop guard passed P1 to P5.

Both series passed again at `c5da8d9`, after the change to the head draw: 119 faults, 59,788 steps, and none of 3,830
windows differed. Only 8 heads were redrawn, too few to test for bias. The longest commit gaps, 61 and 51 s, spanned a
run of faults without a pause between them.

Two delays showed in the logs, and remain. An idle client notices a rebooted replica only at its next heartbeat, up to
10 s later. And two clients waited out the whole 20 s connection timeout, probably in a handshake that a power loss had
interrupted, which held training for 17 s. A shorter first timeout would also abort the slow handshakes of a large
start-up; that trade was not measured.

### With hung processes, at 3 and 5 replicas

At `4d4ab96`, both clusters got the same fault plans at the same time: 8 minutes, first scripted and then random, about 4 s
apart. Each had 28 `gpsl client` processes with 2,000,003 samples, 20 of them unreadable, and trained one run of 2 epochs
after another. The model had dropout, augmentation and server-side BatchNorm. The clients' records were on the disks that
lost power. Departures were announced under load. Each run was then repeated without faults, and paused at the steps of its
departures and returns to replay them, so P6 was compared across membership events too.

A new checker that imports nothing from gpsl parsed the logs, chains and records. It detected each of 6 altered copies: a lost
commit, early weights, a missing sample, a duplicate, a sorted order and an unrecorded drop. It also checked that no status
read was older than one that had returned before it began.

| Fault | 3 replicas | 5 replicas |
| --- | --- | --- |
| Power loss: a minority / all / a client machine | 6 / 4 / 3 | 6 / 4 / 3 |
| Partition: two-way / one-way | 5 / 12 | 5 / 12 |
| SIGKILL / SIGSTOP of the leader or one of its processes | 6 / 6 | 6 / 6 |
| A minority's disks at 10 IOPS; of these, the leader's | 3; 1 | 3; 1 |
| Disks wiped / rolled back | 5 / 3 | 9 / 5 |
| A different log record corrupted on every replica; of these, with a restart of all | 3; 1 | 3; 1 |
| Client killed / killed and wiped | 4 / 3 | 3 / 1 |
| Departures / returns within the epoch | 12 / 8 | 11 / 9 |

| Result | 3 replicas | 5 replicas |
| --- | --- | --- |
| Runs with the automatic schedule / with 16 x 4 | 2 / 1 | 2 / 1 |
| Steps, closed epochs, terms | 46,382, 6, 30 | 39,705, 5, 28 |
| P1 to P5, by the checker and by `gpsl audit` | passed | passed |
| Commits that a client saw and the ledger lacks | 0 | 0 |
| Windows whose samples, weights or state differ from the undisturbed run | 0 of 9,301 | 0 of 9,680 |
| Stale status reads | 0 of 3,280 | 0 of 3,215 |
| Next term's first window after a SIGSTOP of the trainer, coordinator or a gateway | 6.3 to 6.5 s | 6.2 to 6.4 s |
| The same, of the consensus process | 1.2 s | 0.5 s |
| New leader after the leader's disk fell to 10 IOPS | 7.5 s | 8.2 s |
| Longest commit gap | 11.8 s | 14.7 s |

The longest gaps span a power loss of all replicas; the 14.7 s began with a SIGSTOP just before one. All logs ended equal and
intact. A replica exited only when one of its processes was killed. Not exercised: departures by timeout, the drop guard, full
disks, and hangs long enough for a restart. The last 5-replica run was stopped after 8,771 steps.

Three of the four automatic runs fell back to 1 x 1 in mid-run, at the same step with and without faults. They then ran at
about 25 steps/s instead of about 400. A further run at 3 replicas ended before the first fault, and is not counted.

### With timeouts, the drop guard and full disks

**Method.** A cluster of 3 replicas and one of 5 got the same timetable of 490 s at once. Each replica had a 3-core machine. Each
cluster had 36 `gpsl client` processes on three more, with 1,100,003 samples, 10 of them unreadable. It trained one run after
another: automatic with 12,891 steps, automatic with the horizon of 103,126, 16 x 4, and a wide model at 8 x 3 and 1 x 1. The wide
model has a state of 8 MB, and its 55 MB windows are paced. Slow runs were stopped after a fixed time. `departure_timeout_s` was 9
in runs that began in the first 300 s, and an operator accepted any loss that the guard had held for 10 s.

Meanwhile an undisturbed single replica repeated each run, with an operator's drops and returns at the same steps. Each sample's
identity also passed through the client model into a checksum buffer of the server model. So the exported model itself states which
samples it was trained on, and in which order: until now, only the clients' records did.

| Promise | Check, by a program that imports nothing from gpsl |
| --- | --- |
| P1 | All logs are equal and intact, and hold every commit that a client saw. Each slot has one recorded sample. The model's checksum is that of the records. |
| P2 | No sample twice in an epoch. A closed epoch lacks only unreadable samples and those of departed clients. |
| P3 | Windows have no gaps. A client's weights were in its chain before it used them. |
| P4 | The slots follow the logged draws. Each departure states its count, no departed client is used, returns are within 1%, and status reports the true loss. |
| P5 | Counts by client and class have the hypergeometric variance. A returned client is spread over the rest of its epoch. |
| P6 | Samples, weights, state, schedule and loss of every window, the evaluations and the exported model equal the undisturbed run's. |
| Drop guard | No loss above the limits without an operator. No timeout without an injected outage of that length. |
| Operator reads | None is stale, and each agrees with the ledger. Every replica returns the whole ledger and every checkpoint. |
| Recovery | No traceback and no paused run. A replica exits only after a kill or a corrupt file. |

After each series, 14 errors are planted in copies of its files, from a lost commit to a bypassed guard. The checker found each one
in every series below. A series also fails to count if a required fault or event did not occur.

| Faults at `eb4d6cb` | 3 replicas | 5 replicas |
| --- | --- | --- |
| Power loss: a minority / a majority / all / a client machine | 3 / 1 / 4 / 1 | 3 / 1 / 4 / 1 |
| Partitions; of these, one-way and from clients | 8; 2 and 2 | 8; 2 and 2 |
| A disk at 10 IOPS / 15% packet loss | 1 / 1 | 1 / 1 |
| SIGSTOP / SIGKILL of one process of the leader | 7 / 4 | 7 / 4 |
| Disks wiped / rolled back | 6 / 4 | 9 / 4 |
| Corrupt log records, most with a corrupt blob, some with a corrupt chain or snapshot | 24 | 40 |
| Full disks of replicas / of client machines | 11 / 2 | 14 / 2 |
| Clients stopped / killed / wiped | 7 / 6 / 7 | 7 / 6 / 7 |

| Result, at 3 and at 5 replicas | `56c91f8` | `eb4d6cb`, with the schedule's trial |
| --- | --- | --- |
| Steps | 40,655 and 49,289 | 34,008 and 33,763 |
| Terms | 30 and 33 | 38 and 35 |
| Departures: announced / by timeout / accepted | 11 / 2 / 1 and 11 / 3 / 1 | 11 / 1 / 1 and 10 / 2 / 3 |
| Returns within the epoch | 11 and 12 | 11 and 10 |
| Holds of the drop guard | 4 and 4 | 4 and 4 |
| Schedules in the first automatic run, which finished | 48 and 33 | 13 and 13 |
| Violations, by the checker or `gpsl audit` | 0 | 0 |
| Windows that differ from the undisturbed run | 0 of 2,539 and 0 of 3,961 | 0 of 1,560 and 0 of 1,544 |
| A later term's commit after a hung trainer, gateway or coordinator | 7.3 s at most | 7.9 s at most |
| Longest commit gap, during a hold of the guard | 22 s and 23 s | 23 s and 30 s |

A trainer that stayed stopped was replaced after 120 s. Both columns include a return to exact training. The other gaps that were
examined, of 14 to 23 s, spanned several faults in a row. Not exercised: early stopping, continued runs, training hours, changes of
the replicas, malformed replies and the recovery override.

Two earlier series, at `87ea6a3` and `39a0079`, had no differing window among 13,189. They showed three errors in the check itself. It
counted the samples of a client that left before it had reported any. It took a replica's restart for a corrupt blob, which the
guarantees allow, for a crash. And it could not replay a departure between the first epoch's opening and the first step, so one run
was not compared.

**Reading the code found what the faults did not:**

- **Early stopping depended on timing.** An evaluation gave up on a disconnected client after 45 s, without a departure, and its partial
  score counted. With one small client killed for 50 s, a run on real processes ended at step 180 instead of 200.
  Fixed; see [early stopping](continuing-a-run.md#which-clients-an-evaluation-covers).
- **A client's full disk was reported as uncommitted weights,** if it struck the chain file. That also barred the client's return
  within the epoch. Fixed in `5162fc5`.
- **Evaluations bypassed the pacing.** Fixed in `bc4d900`.

**Two changed tests were weaker than their predecessors.** The test of the return to exact training killed one paused replica, where
the old one had killed the leader, three replicas and all clients under load. A second test does that again. And after its port to the arena,
four of five detections of the planted obsolete gradient came from a rescaled window, without any fault. It now needs a repeated window
with the same units, and is detected in 4 of 100 seeds, against 8 at `263f9ca`. The other two ported bugs are detected in 9 and 18, against 22
and 16. Removing the masks, which all three need, causes no violation by itself in 30 seeds.

### With the restart after a failed trial

The same timetable ran once more at `f8703ed`. **The checker failed both clusters,** each with one violation: the exported model's
checksum was not that of the records. That check predated the restart, which also resets the checksum buffer. In both runs with a failed
trial, the checksum and the row count are exactly those of the steps from 6,039, the first exact window. The check was changed to start
there, and the same files were evaluated again. The planted change of the sample order had at first counted as missed, because its message was
that of the violation.

| Result | 3 replicas | 5 replicas |
| --- | --- | --- |
| Steps, terms | 32,609, 39 | 45,981, 33 |
| Departures: announced / by timeout / accepted | 10 / 2 / 0 | 11 / 3 / 1 |
| Hung processes of the leader, corrupt log records | 7, 21 | 7, 35 |
| Automatic runs: finished at a depth of 2 / restarted, then stopped | 1 / 1 | 2 / 1 |
| Violations: before and after the change | 1, 0 | 1, 0 |
| Planted errors detected, of 14: before and after | 13, 14 | 13, 14 |
| Windows that differ from the undisturbed run | 0 of 1,537 | 0 of 2,177 |
| Wide model at 1 x 1 | 30 steps in 4 terms | 21 steps in 2 terms, not compared |
| Longest commit gap | 18.5 s | 23.2 s |

The 3-replica series is incomplete, because no loss was accepted in it. One run of each cluster was not compared (280 and 21 steps): a
client left and returned before the first step, and the replay initialized the run without it. Both restarted runs had a failover after
the restart, but none between the trial's failure and the restart. No automatic run kept its longest staleness to the end. The earlier
list of what was not exercised still applies.

**That change had weakened the check.** No checksum covered the 6,039 steps before the restart, and any automatic run that ended at 1 x 1
was taken to have restarted. Now the restart's step follows from the ledger's schedules and their reason alone, and the checksum of every
checkpoint is compared too. One checkpoint is at step 6,039, so every step is covered. With this check, the timetable ran once at `e8297da`,
with one more fault: a SIGKILL of the leader at the trial's failure (step 5,101). Each cluster had two failovers between it and the restart.

| Result | 3 replicas | 5 replicas |
| --- | --- | --- |
| Verdict | Passed | **Incomplete:** no loss was accepted |
| Steps, terms | 32,634, 34 | 32,685, 35 |
| Departures: announced / by timeout / accepted | 10 / 3 / 4 | 11 / 2 / 0 |
| Violations | 0 | 0 |
| Planted errors detected | 17 of 17 | 17 of 17 |
| Windows that differ from the undisturbed run | 0 of 1,567 | 0 of 1,582; a run of 392 steps was not compared |
| Longest commit gap | 47.9 s, in overlapping client outages with two holds of the drop guard | 22.2 s |

Three planted errors are new: swapped samples before the restart, the same after it, and a restart that the ledger does not state. A bug
in the checker skipped them at first, so the same files were evaluated again, with the same verdicts.

### What failed

No promise did in these series. In the first series, two defects cost time:

- **A power loss discarded the snapshot.** The snapshot was fsynced and the chain file that it depends on was not, so
  61 restarts replayed the whole log, after 62 power losses of a replica. With the chain fsynced first, 0 of 37 did.
- **A replica with a cold trainer won an election** against a warm one, and the commit gap was 7 s. Elections now
  prefer a warm replica, and status shows that a replica is still loading. That case was not measured again alone.

Two errors in the test itself affect the first series. For about two thirds of its faults PyTorch had no bytecode
cache, so a start took 5 to 9 s; this lengthened the gaps above. And the restored copy of a disk was not fsynced, so
the next power loss corrupted its log. The replica reported the records, and repaired them from the others in 3.3 s.

## 1,000 clients across wide-area delays

Three 8-core replicas shared one site. 1,000 clients ran on 36 machines with 2 cores, 27 or 28 in one process, each
with its own certificate and connections. Their six sites had measured round trips of 11, 25, 41, 55, 67 and 81 ms.
The synthetic task had 30 million samples, a 128 x 16 pipeline, 40,000 steps and no stalls. Pauses and partitions
lasted 3 s, and a killed leader restarted after 2 s. A gap is the time between two commit entries' timestamps.

| | All windows open at once, `e7a6862` | Slow start, `6817a0e` |
| --- | --- | --- |
| Steps/s without faults | 622 | 711 |
| Steps/s in the runs with faults | 569, 612 | 636, 594 |
| Gap, leader killed | 2.23 s, 2.01 s | 0.87 s, 1.33 s |
| Gap, leader partitioned | 2.69 s | 1.29 s, 1.57 s |
| Gap, leader paused | 4.42 s, 2.70 s | 1.34 s, 2.08 s |
| Run starts with an election and no fault | 2 of 3 | 0 of 3 |

One of the six later gaps misses the 2 s target. The columns were not interleaved and differ by other commits too, so
the difference in rate is not attributable to the slow start. All six runs passed the audit, and the three runs of
each commit had bit-identical weights.

**The opening burst.** A new attempt opened all 16 windows at once, and each request carries the 16.5 KB client
weights: about 250 MB on a link that carried about 1 Gbit/s. The first leader's interface counted 31,025 dropped
packets and 1,045 TCP retransmission timeouts. Followers missed its heartbeats, and the first window queued behind
the other 15. The slow start adds a window every 0.1 s, which is still 160 MB/s here. A rule driven by replies replaced
it; see `failover.md`.

Load at `6817a0e`, over 15 s without faults:

| Machine | CPU | Memory | Received, sent |
| --- | --- | --- | --- |
| Leader | 57% of 8 cores | 1.6 GiB | 948, 991 Mbit/s |
| Follower | 3 to 5% of 8 cores | 1.2 to 1.5 GiB | 19, under 1 Mbit/s |
| Client machine, median (range) | 28% (15 to 58%) of 2 cores | 0.6 GiB | 26, 25 Mbit/s (23 to 32) |

On the leader, the trainer used 1.01 cores and limits the rate. The coordinator used 0.44, each of four gateways 0.35,
consensus 0.07 and the network tunnel 0.78. The median commit gap was 0.18 s. A gap of 0.6 to 0.7 s follows each
checkpoint that is validated; it was not profiled.

At `18b5911`, the rate was 551 steps/s without faults and 600 and 663 with them. One client machine lost 47% of its
CPU time to its host in the first run, and the trainer was then half idle; with the two worst machines replaced, the
rate was 833. The gaps were 0.85 and 1.27 s for a kill, 1.95 and 1.47 s for a pause, and 1.47 and 1.53 s for a
partition. All four runs had the same weights in every window.

## A ResNet's tensor sizes

At `4d4ab96`, `workloads/resnet_size.toml`'s Task and its 900 clients, with their simulated delays and stalls, ran in 64 processes on
16 machines with 4 cores. Three replicas had 8 cores, 32 GiB and 5 gateways each. Memory limited the schedule to 32 x 4.

**With the default settings, nothing committed in over 4 minutes.** There were three elections. The two whose logs were read
came 1 to 3 s after the trainer began the first window. The gateways then send 3.3 GB of gradients on 900 connections at once. The leader's
interface, with a queue of 2,000 packets, dropped 28,964, and its kernel counted 2,351 retransmission timeouts, so the heartbeats
were probably lost with them. One client's upload also stood still for over 120 s, probably in TCP's backoff. This is
the opening burst above in the other direction, and gpsl did not pace it yet. It does now: see `pacing.md`.

With `net.ipv4.tcp_wmem` limited to 128 KiB on all machines, and `election_timeout_ms = 2000`:

| 512 steps | Undisturbed | Three faults of the leader |
| --- | --- | --- |
| Time | 262 s | about 425 s |
| Steps/s from step 32 to step 416, while the pipeline is full | 2.3 | 2.5 to 2.9 between the faults |
| First commit | 78 s | 78 s |
| Elections without a fault | 0 | 0 |
| New leader, and its first own commit, after SIGKILL | | 6 s, 69 s |
| The same after a power loss | | 5 s, 75 s |
| The same after a SIGSTOP of one gateway | | 8 s, 61 s |
| P1 to P5, by the checker and by `gpsl audit` | passed | passed |
| Windows whose samples, weights or state differ | | 0 of 16 |

The rate is far from the target of 10 steps/s. It is 1.9 Gbit/s of rows each way, through a tunnel, with over half of the leader's
cores idle in a sample of 4 s. A failover costs a minute, probably because the first window needs all of its 3.3 GB while it shares the link with
the next three, and because a stall then has no pipeline to hide in; the two were not measured apart.

A control with the small send buffers and the default election timeout committed 160 steps in 140 s without an election, and was
then ended. So the buffers were the cause. A fixed `SO_SNDBUF` in the gateways is no general fix: 128 KiB allows a clinic at 80 ms
at most 13 Mbit/s. A budget for the unacknowledged bytes of all connections together was not tried.

## Substitution, deferral and replica changes

At `6f32aad`, a cluster of 3 replicas and one of 5 ran two series of 420 s each, on 16 machines. **Both series passed at 3
replicas and failed at 5.** The checker was not changed. Each cluster had 8 clients, 100,003 samples (60 unreadable) and B = 16.
A series had 7 power losses, 7 partitions, 2 pauses, a full disk, a slow disk and packet loss. A seeded timetable added about 75
events: killed and stopped processes, wiped, old and corrupt disks, departures, renewals and replica changes.

| Seeds 1 and 2 | 3 replicas | 5 replicas |
| --- | --- | --- |
| Verdict | Passed, passed | **Failed, failed** (P4) |
| Steps | 78,018 and 88,835 | 76,865 and 73,321 |
| Terms | 41 and 39 | 34 and 37 |
| Runs / abandoned / continuations / early stops | 12 / 2 / 10 / 6 and 14 / 3 / 10 / 6 | 12 / 2 / 10 / 6 and 11 / 2 / 9 / 4 |
| Departures / deferrals / returns | 6 / 12 / 12 and 7 / 9 / 11 | 8 / 15 / 20 and 7 / 12 / 14 |
| Substitutes | 2,051 and 1,658 | 1,688 and 1,332 |
| Replica changes / renewals | 5 / 9 and 5 / 11 | 5 / 9 and 5 / 10 |
| Windows that differ from the undisturbed run | 0 of 5,360 and 0 of 5,564 | 0 of 4,450 and 0 of 3,985 |
| Windows not compared | 0 and 0 | 840 and 1,018 |
| Planted errors detected, of 25 | 25 and 25 | 25 and 25 |
| Longest commit gap | 28 s and 24 s | 18 s and 22 s |

There were two kinds of violation. `gpsl audit` reported neither as one, and the code of neither depends on the replica count.

- **Status lacked the samples of a client of unknown size** (both seeds). In three runs, a client announced its departure before it
  had reported a sample count. The ledger has the departure with 0 samples and "its sample count is unknown", and the dropped count
  was 3,000, 2,000 and 15,000 below the true loss. The guarantees count only reported samples, and the checker counts all.
- **A return exceeded the 1% limit** (seed 2). Two deferred clients returned at the same step, 110 steps before an epoch's end. The
  second had no skipped slot yet, but its 37 slots of the planned windows moved into the 1,400 after them: 2.6%. Such a return should
  select those windows anew, but `_list_kept_steps` keeps what an earlier return has kept. The undisturbed run did the same, and no
  sample was lost.

The passes have two conditions. P6 counts a skipped backward phase (1 or 2 entries in a series) as part of its membership event. And
in 4 to 15 windows of a series the clients sent two complete sums, of which the gateways read at most one.

The replay cannot reproduce a departure before the first epoch opens, so five runs were not compared. A sixth replay reached its
deadline at step 1,136 of 6,311. The trial that passed had its limits removed, and only one departure was by timeout. Not exercised:
changed data sets, input outliers, malformed replies, training hours, `reissue`, the recovery override, `accept-build`, changes of
the replica count, pacing, quantization and GPUs.

## After the limits on returns and deferral totals

The same check ran twice more on 16 machines. It now also forces overlapping returns, repeated deferrals and a departure before a size report, and has 29 planted errors.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| At bf93794 | Passed | No violation, but incomplete: no client departed before its size report |
| At 0c07854, beginning with those runs | **Passed** | **Passed** |
| Windows that differ from the undisturbed run | 0 of 5,552 and 0 of 5,218 | 0 of 5,099 and 0 of 4,935 |
| Deferrals, replica changes, renewals, continuations and early stops at 0c07854 | 20, 3, 10, 8, 6 | 21, 3, 10, 7, 4 |
| Longest commit gap there | 14 s | 20 s |

Both conditions above still apply. No series had a trial that passed or a departure by timeout.
