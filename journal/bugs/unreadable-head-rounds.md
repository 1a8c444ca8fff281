# An unreadable head took ten inventories an epoch

## Problem

`test_audit_accepts_many_epoch_boundaries_with_unreadable_samples` exceeded its 300 s after the checks of 0.5.0 were added. One client
has 85 unreadable samples of 100, and the run has 200 epochs.

## Wrong guesses

1. An overloaded host. The test also failed on an idle one.
2. The snapshots of `ServerValueGuard`. They are the new cost, 13% of the clients' CPU time, and removing all of it would have left the
   test near its limit: 20 epochs took 28.7 s in 0.4.0, and 36.4 s with the new checks.

## Cause

The ledger's timestamps showed what the CPU profile did not: 191 `VoidOpening` entries in 20 epochs, and 22 of 40 s around them. Each
voided opening replaced only the unreadable samples of its head, 85% of the replacements were unreadable too, and every round cost an inventory
of all clients. A clinic that has lost a large directory would cause the same.

## Options

| Option | Result |
| --- | --- |
| Cheaper snapshots | At most 13%. Not built. |
| Check the head candidates in every inventory | Up to B more images at every healthy client in each epoch. Not built. |
| Check 4 B candidates, only after a burst in the head | Chosen. 20 epochs: 37.0 s and 184 voided openings before, 17.4 s after, of which 7 s are the outage timeout. One pair of runs on a shared host. |

`draw_head_slots` does not depend on which other unreadable samples are known, so the batches are the same. Both runs of the pair had equal batches.
