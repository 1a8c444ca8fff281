# Loading for more than 6 timeouts still departs a client

The [limit](boundary-restart-times-out-slow-load.md) stays, with its expected failure in tests/client/test_load_reports.py.
A hung call sends no report. The limit ends loading that keeps completing calls but never replies.

| Option | Why it was rejected |
| --- | --- |
| No limit | A client that loads and crashes, or loads again for each leader, holds training for ever. [Failovers that renewed the limit](failovers-renew-load-limit.md) showed that on real processes. |
| Exempt the searched rows, or the longest uninterrupted load (not built) | Finite only in theory: on a degraded mount that takes a minute for a row, a search of 100,000 rows holds every client for 69 days. |

The leader cannot distinguish that mount from a large healthy dataset. The operator can, and raises `cluster.departure_timeout_s` with `gpsl run set`.
