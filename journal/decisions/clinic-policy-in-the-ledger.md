# A clinic's hours and storage rule are in the ledger

## Problem

Three parts of a clinic's policy fell short of their promise:

- `allows_row_storage = false` refused a run with a store. It should use the leader's memory.
- Replicas knew a clinic's hours only from its connections. After a restart, a host that was off for the night timed out.
- Hours that never overlap paused a run after its start. `gpsl run start` could not refuse them.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Who knows the storage rule | Only the leader, from the session | It cannot tell that a clinic has tightened its rule, so each new leader would have to delete that clinic's rows everywhere. |
| | A `RecordPolicy` entry, in the roster | Chosen. Every replica deletes on its commit, and the hours come with it. It costs one entry for each change. |
| Which connection counts | The last `Hello` | A refused second process with another policy would replace that of the serving one. |
| | The admitted session, else any connection | Chosen. Outside its hours, a client has no session. |
| Rows that must stay in memory | One horizon for all clients | The first such client would take all the memory. |
| | A second, shorter horizon | Chosen: the memory's rows divided by those clients' share. |
| | Also a copy in a follower's memory | It would save an upload after a failover. Rejected, because the key promises the leader alone. |
| Lead for a clinic with hours | In proportion to its off period | It needs the training rate, which depends on the lead. |
| | Half of the other clinics' part | Chosen. If a fifth of the samples have hours, their horizon is 3 times the equal one, and the others keep half. This is computed; only the division is tested. |

The leader requests no row until a stricter rule has committed. A request that is already in transit when the client restarts can still
reach a disk, and that commit deletes it.

## Wrong guesses

- The first version gave such a clinic no memory before the run had a schedule, because the windows' size was unknown. A clinic of the first
  shift then needed a second one. It now gets half of `max_in_flight_bytes`, and its rows are deleted if the windows turn out to need more.
- An evaluation writes activations above 64 MiB to an encrypted temporary file. That is a disk too, so such a clinic's rows now bypass it.

## Limits

With `max_prefetch_bytes`, only the leader's Task shows whether the client layers train. Such a run starts, and pauses within seconds if the
hours never overlap. So does a run during which a clinic changes its hours: dropping that clinic instead would lose samples without the operator's decision.
