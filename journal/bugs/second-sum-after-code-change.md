# Accepted code gave a second sum of a sealed window

Case `second_sum_after_code_change`, found by an independent test of secure aggregation.

**Symptom.** An error paused the run after a window's sum was read. With an edited loss and `accept-build`, the window gave another sum, and the difference was one sample's input.

**Cause.** The activation gradients were compared with the seal only after a `ContinueRun`. The checksum also covered only the last step, which shows no earlier change if the server half is frozen.

**Fix.** Every repetition compares the gradients of all steps. After a continuation or accepted code, a window that differs is discarded at once. Otherwise training waits, and the status names the cause.
The checksum of the earlier steps is appended, so a seal of 0.5.0 is a prefix of the new one.
An edit of the client half's backward pass changes nothing that the leader can compare. So a client stores a checksum of each weight gradient, and under other code sends only the same one. That also holds under other limits, which a backward pass can read: the independent history check saw this gap in the code.

Discarding every sealed window on a change of code was rejected: most edits that follow an error leave the gradients as they are.

**Test.** tests/ledger/test_seal_matching.py, tests/client/test_sealed_gradients.py, and `test_sealed_window_with_other_gradients_waits_until_they_are_restored` in tests/simulations/cluster/test_seals.py.

**Cost.** A window of several steps checksums all its gradients, as it does its activations. A client checksums both gradients of a backward pass, and writes 33 bytes without a sync. A sealed window needs `accept-loss` on a build that rounds differently. Not measured.
