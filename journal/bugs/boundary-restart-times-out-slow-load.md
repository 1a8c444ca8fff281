# Several dataset loads shared one timeout

Cases `boundary_restart_times_out_slow_load`, `corrupt_boundary_sample_times_out_slow_load` and
`continue_never_offers_return --reopened`, found by independent tests of the clients' fixes.

**Symptom.** A healthy client departed, although each `load_dataset` call was shorter than `departure_timeout_s`.

**Cause.** One request can need several calls, and they block the client's heartbeats.
[Skipping a call failed](restart-loads-validation-first.md).

**Fix.** The client sends `DatasetLoaded` after each call. The leader counts it as contact, and subtracts its duration
from the client's wait: at most 5 timeouts between two replies, and nothing after the client has reported a problem.

**Test.** tests/replica/coordinator/test_load_time.py, and `test_restarted_client_reports_each_load`.

**Cost.** One more message in client protocol 4. A client that keeps loading and crashing holds training for up to
6 timeouts instead of 1. A new leader counts those from 0.

The report [no longer needs a session](slow-loads-without-session.md).
An evaluation that training does not wait for keeps its own timeout, and lists such a client as missing.
