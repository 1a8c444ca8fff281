# Changing the replicas without joint consensus

## Problem

`gpsl init` fixed the replicas. Going from 3 to 5 meant a new cluster and a new bundle at 900 clinics. A short planned stop
is acceptable; an interrupted change must be safe.

## Options

Only the last one was built.

- **Joint consensus, or single-server changes, in the log.** No stop, but the configuration would enter the vote, the commit
  rule, check-quorum and recovery. Recovery is the hard part: a wiped replica must learn from its peers whom to poll.
- **A seal entry, then a restart with a generation number.** It needs a leader, so it cannot move a replica while the others
  wait for that very replica. Undoing a change needs a further generation, also at every client.
- **The set lives in the bundles, and the recovery rule does the rest.** After any start, a set has no leader until all its
  members have been polled. If those include a majority of the old set, the old set is dead and its log was found. The only
  new rule is that replicas with different counts refuse each other.

The price is the limit that the smaller set be a majority of the larger one. It excludes 1 to 3, which would be safe
forwards; but the old bundle of a single replica would lead alone if it were ever installed again.

## Clients

The first design let the newest report replace a client's list. During a rolling change, a replica with an old bundle then
erases what a client has just learned. A client now keeps each replica's last report, and tries every address in them.
