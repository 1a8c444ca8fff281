# Finding the slow client, and training hours

## Whom to charge for a wait

One clinic with 0.15% of the pool took a run from 404 to 2.3 steps/s. The status only showed the clients that the next commit
lacked at that instant. These definitions were considered; only the last was built.

| Definition | Problem |
| --- | --- |
| Mean latency of a client's replies | The pipeline hides most latency, and a large client is slow to answer without delaying anything. |
| The time of each window, charged to its last reply | A run that the trainer bounds would blame clients. It also needs work for every reply. |
| The trainer's idle time, divided among the clients that the oldest incomplete window lacks | Chosen. The shares add up to the time that faster clients could save. |

The leader samples this at its 0.2 s tick, so the path of a reply gains no work. The price is a resolution of 0.2 s.

The report reads only the ledger, so the figures are ledger entries. An entry takes about 25 bytes a client. Every minute that
would be 32 MB a day at 900 clients, half of an epoch's ledger, so it is every 5 minutes and whenever training stops.

## Training hours

Pause and resume entries that the leader writes would have shared one field with the operator's own pauses, and a resume in the
evening would have undone an operator's pause. The hours are a function of the settings and the clock instead, and need no entry.
The clock only decides when an attempt is discarded, which never changes the windows, so P6 holds.

There is no default time zone: with UTC as the default, a forgotten zone would train during a clinic's working hours.
