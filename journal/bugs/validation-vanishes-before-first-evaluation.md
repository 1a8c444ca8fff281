# A validation set that vanished before its first evaluation was not reported

`validation_vanishes_before_first_evaluation`, found by a review of the clients' code. The result lacked the client and counted as
complete.

**Cause.** The leader knew only of the sets that it had evaluated.

**Fix.** An empty reply says whether the client's stored split has validation samples, and is then [an
outage](unmounted-validation-is-not-missing.md). A client that also lost its state directory cannot know.

**Test.** tests/replica/coordinator/test_vanished_validation.py. **Cost.** One field in client protocol 4.
