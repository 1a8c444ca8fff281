# Uploads starved validation

**Case:** `uploads_starve_validation`, found by an independent test of validation. A client that needed 90 s for its rows was missing from each evaluation meanwhile.

**Cause.** A client ran only its most urgent job, and validation was the least urgent. It also waited for an idle link. The slowest client of a deep pipeline,
and any client that shares a process with a busy one, had the same problem.

**Fix.** `JobQueue` gives validation half of the time once other jobs have delayed it by 0.5 s, and it does not wait for the link.
The highest priority was rejected: one reply of 4,096 images can outlast the timeout of a waiting window.

**Test.** `tests/client/test_job_queue.py`. **Cost**, not measured: a saturated client trains or uploads at half its rate while it validates. A client of 0.5.0 still has the bug.
