# Changing the replicas

## Problem

In release 0.2.0 the set of replicas was in the bundles. Sets of different sizes refused each other, and a new set polled all its
members before it elected a leader. We argued that this was safe if the smaller set was a majority of the larger one.

The argument forgot lost disks. From 5 to 3, the old set can commit on replicas 2, 3 and 4 alone, so replica 2 has the new set's
only copy. Starting it on an empty disk, as the manual allowed, turned 636 committed steps into 93. The command also dropped the old
addresses from the operator's bundle while they still had the leader.

## Options

| Option | Verdict |
| --- | --- |
| Keep the bundles, and poll the removed replicas too | A dead replica could never be removed. A moved one could still run twice under one id. |
| Single-server changes | Replacing 3 replicas takes 6 changes, through even sizes that the operator did not choose. |
| Learners and joint consensus | Chosen, with two more entries for recovery. |

## Joint consensus alone is not enough

Recovery finds a lost vote by polling the candidate. With Raft's usual entries, a candidate need not be among the polled replicas:

- An added replica that alone has the uncommitted joint entry campaigns. A voter grants its vote, loses its disk, and polls only
  the old set. It can then vote again in that term.
- A removed replica that lacks the uncommitted final entry does the same, while the voter polls only the new set.

Polling all learners would fix the first case, but a mistyped address would then block every restart of the cluster. Letting added
replicas campaign only after the joint entry commits can deadlock, since they may have the longest logs. So `joining` starts to poll
them once they have caught up, and `leaving` polls the removed ones for one more entry.

## An earlier set as a minority

After a change from {0} to {0, 1, 2}, replica 0 may come back with an old disk. It then sees a complete cluster and leads alone.
A new bundle does not help, because a disk from the phase `learning` agrees with it. We refuse such changes. The operator moves one
replica instead, which costs nothing but its catch-up.

## Ids

A replica with a new address gets a new id. That makes two processes for one id impossible in a move, and revokes a certificate
without a list of serial numbers. The price: an address no longer changes without a leader. A DNS name still does.

## What the simulation found

| Finding | Seeds | Fix |
| --- | --- | --- |
| A removed replica whose log ended in a set of one took itself for a single replica, and refused to start | 3 of 800 | It compares the set with its own id |
| A replica with a gap in its log waited for the copies of replicas that had since been removed | 1 of 5,000 | A repair reply carries the sender's set |
| The status crashed a leader that awaited a client whose registration had not committed. This was older than the change | 3 of 400 | It names clients from the proposed state |
| Five learners never caught up | 2 of 800 | None in the product. The seeds read one entry for each disk operation, against 512 in production |

Uniformly random faults were weak here, because the last three phases follow each other at once. So the simulated operator also aims
partitions and disk losses at each step. The first seed that detects a planted bug:

| Planted bug | Any fault at a step | Aimed faults too |
| --- | --- | --- |
| Learners count toward a quorum | 104 | 25 |
| No joint phase | 221 | 159 |
| Recovery keeps polling the set of its start | None of 500 | 241, as a stall |

The last one, and the lost vote for an added replica, have scenario tests in `tests/consensus/test_replica_changes.py`.

On loopback, with a small model, a change from 5 replicas to 3 that added one and removed the leader had a longest commit gap of 0.13 s (one run).

## Other arithmetic

A replica with another build still votes, since it holds the data as well as any. It may also win an election, because
`gpsl replicas accept-build` needs a leader after every replica has been upgraded. It only does not train. The release of gpsl is
not part of the comparison: a run must continue after an upgrade. Instead, replicas of different releases refuse each other, so that
no election chooses between them.
