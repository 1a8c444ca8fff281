# How much the deterministic simulation detects

## Problem

A simulation without violations says little unless it finds bugs that are known to be there.

## Planted bugs

Seeds with a violation among seeds 0 to 299, on the first version of the simulation:

| Planted bug | Seeds | Scenario test |
| --- | --- | --- |
| Acknowledge before the log's fsync | 164 | |
| No fsync of the blob directory | 100 | |
| No recovery | 23 | yes |
| Acknowledge before the blob is written | 3 | |
| Vote before recovery | 2 | yes |
| Collect blobs before the checkpoint | 2 | yes |
| Recover from all peers but one | 1 | yes |
| Recover after one round | 0 | yes |
| Commit an earlier term's entry by counting (Figure 8) | 0 | yes |

The last two need a precise order of several faults, so scripted scenarios cover them: each passes with the
real rule and loses a committed entry with the planted one. The rule "3 non-recovering peers" has no planted
bug of its own.

The fault mix includes a power loss of all replicas at once, because recovery restores whatever a minority
has lost, and would hide a missing fsync.

## False alarms

- The check that disks end with only referenced blobs failed on an idle cluster. The blob of a discarded
  entry stays until another entry commits at its index, so the workload now runs past that index.
  Seed 40928 met it again: the leader found a corrupt blob and stepped down just after the workload had stopped, and
  its entry 109 was discarded. A new leader now proposes until its own log reaches the highest index of any log. Two
  corrections before it were weaker. Repeating the wait after each change of term missed this order of events and had
  no bound. Proposing until the highest index had *committed* hid a planted bug in which the last entry commits only
  when another follows it.
- The check that a leader holds every referenced blob failed when a corrupt record delayed delivery while
  later entries released blobs. It now runs when the leader becomes ready, which is what the interface promises.
- Seed 34451 never converged after packs were introduced. A replica had deleted a corrupt pack before it could fetch
  the lost blob, so the injector took it for repaired and wiped the only other copy. Two of three replicas had lost
  data, and they were right to wait. A replica now counts as damaged until such blobs are back.

## A repair that waited for itself

Seed 60091 of 100,000 found a deadlock inside the fault model. Replica 0 had a corrupt record 36, which it knew to be
committed. Replica 1 had the only other copy, but not the news of its commit, and was recovering: it needed entry 38
from replica 0, which could not read past 36. The repair accepted only entries that their sender knew to be committed.
Equal term and index already prove that two entries are equal, so it now checks those. The bug was older than packs;
the earlier series of this simulation had not met it.

## Corrupt data that only an operator reads

`test_wiped_follower_catches_up_from_a_leader_with_a_corrupt_log_record[paused]` failed in one of two runs of the slow
tests. The wiped follower had recovered within 80 ms from the other follower, so the leader's consensus process never
read its corrupt record. The operator's read met it, but the coordinator process reads the files directly, so that
started no repair, and the test ended before the periodic verification. An old checkpoint had the same gap, and no
periodic verification at all: `gpsl export` fell back to a follower, and the damage stayed until a restart.

The coordinator now names what it could not read, and the consensus process reads it again and repairs it. It does
not take the coordinator's word, because a blob may just have been collected. The first repair request also goes out
at once, instead of at the next maintenance. The test is unchanged.
