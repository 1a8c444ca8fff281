# One missed evaluation made every later lookup "unknown"

Suspected in an independent test of the fix in [lookup-ignores-damaged-evidence.md](lookup-ignores-damaged-evidence.md), which had caused it.

**Symptom.** A clinic was offline for one `gpsl evaluate`. From the next run on, `gpsl audit --sample-id` named that run as missing, and said "unknown" of every unused sample.

**Cause.** The lookup required a directory for each `previous-run-ID` marker, although that run may be an evaluation, or lack the client.

**Fix.** The announcement names the last training run that had the client as a member. The client writes `last-training-run-ID`, which the lookup prefers.

**Test.** `test_only_a_run_with_the_client_needs_its_records`.

**Cost.** One appended field in `Announcement`. A new leader reads the members of all past runs once. Not measured.
Directories of 0.5.0 have only the earlier marker, and keep the answer "unknown".
