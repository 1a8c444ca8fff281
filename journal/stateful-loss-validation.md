# A loss that counts its calls gave a wrong validation loss

Case `stateful_loss_validation`, found by an independent test of Tasks.

**Symptom.** `compute_loss` annealed its label smoothing with a counter. The validation loss was wrong, and differed between equal runs.

**Cause.** Each batch advanced the counter, in the order of the clients' replies. That also looked like [an auxiliary loss](validation-stale-auxiliary-loss.md), so the loss was not pooled.

**Fix.** Before each forward pass or loss, an attribute that the previous `compute_loss` changed gets its committed value again.
That covers numbers, None and tensors of up to 64 KiB, in the Task, the server half and their objects.

Rejected: restoring the value from before the call. A loss that clears what the forward pass has accumulated would then see the sum of all batches.

**Test.** `test_loss_that_counts_its_calls_starts_from_the_committed_count`. **Cost.** Two reads of each such attribute for each call.
