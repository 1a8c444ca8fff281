# `--leave` failed without a cause in an upgraded, paused run

Case `upgrade_leave_is_not_confirmed`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md).

**Symptom.** `gpsl client --leave` timed out, and named no remedy. With that client gone, the run then needed `gpsl run accept-loss`, at the cost of all clients' samples.

**Cause.** A departure waits for the sealed windows, which a paused run does not train. The client was not told.

**Fix.** The leader answers with `LeavePostponed`. The error names the steps, and the command that trains them.

Rejected: confirming the departure at once. The windows may have a sum, so they would have to be discarded.

**Test.** `test_client_that_leaves_a_paused_run_is_told_which_steps_must_commit` in tests/replica/coordinator/test_inherited_seals.py.

**Cost.** One message in client protocol 4. The client can leave only after those steps.
