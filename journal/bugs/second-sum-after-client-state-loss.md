# A client that had lost its state gave a second sum after a code change

Case `second_sum_after_client_state_loss`, also with `--power-loss`, found by the independent history check.

**Symptom.** An error paused the run after a window's sum was read. The operator edited the client half's backward pass, and a client restarted without `sealed-gradients`. The two sums differed by one exact input.

**Cause.** A client accepted any repetition for which it had no checksum. A repetition with other activation gradients also overwrote the checksum.

**Fix.** The leader marks a repetition if the code or the limits have changed since its seal (`WindowSpec.has_changed_task`). A client without the checksum refuses only such a window, and the status names the file. No repetition writes a checksum.

The first fix let a repetition fill an empty slot. An independent test (`refused_repetition_enables_second_sum`) filled it with a repetition that the leader refused, and then got the second sum.

Syncing the file, or moving it to the records, was rejected: neither survives the loss of both directories, a sync delays every commit, and the records go to an auditor.

**Test.** tests/client/test_sealed_gradients.py, tests/ledger/test_seal_matching.py, and `test_only_a_repetition_reports_a_changed_task_to_its_clients` in tests/simulations/cluster/test_seals.py.

**Cost.** One byte in each forward request. If the Task changes while a window is sealed and a client lacks the checksum, training waits for `accept-loss` even after a harmless edit. That includes a window that a client served with 0.5.0.

**Limits.** A client that still runs 0.5.0 has no check.

**Two checksums of one attempt.** A reading of the code found that a power loss could keep only the first, after a backward pass was repeated with other rows. The client then took the sealed pass for one that the leader refuses, and did not compare it.
A write that replaces a checksum of the same attempt is now synced, which costs a read for each window and a sync for each such repetition. `test_power_loss_keeps_the_later_of_two_checksums_of_one_attempt` emulates the power loss; it was not run on real processes.
