# A slow chunk or check timed out a healthy client

Case `slow_chunk`. It was left open by [the reports of a listing](input-listing-times-out-client.md).

**Symptom.** A client that needed longer than `departure_timeout_s` for one chunk, or for the checks of a new loader, departed although it kept completing samples.

**Cause.** Only hashes and searches reported their loads.

**Fix.** Every sample load measures how long the event loop has been blocked, and reports that after a heartbeat interval. The report restores Python's random state, because it may interrupt an augmented batch.

**Failed attempt.** Reporting only on new connections. The gateway closed the silent session, so the client computed the same reply again and again. An empty report now keeps the session open.

**Cost.** One clock reading for each sample. A client on a degraded mount now holds a step up to [the limit](load-time-limit.md).
One `load_dataset` call, one sample or one model pass must still fit in the timeout, since it equals a hung one.

**Test.** tests/client/test_slow_samples.py.
