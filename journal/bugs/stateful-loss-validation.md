# A loss that counts its calls gave a wrong validation loss

Case `stateful_loss_validation`, found by an independent test of Tasks.

**Symptom.** `compute_loss` annealed its label smoothing with a counter. The validation loss was wrong, and differed between equal runs.

**Cause.** Each batch advanced the counter, in the order of the clients' replies. That also looked like [an auxiliary loss](validation-stale-auxiliary-loss.md), so the loss was not pooled.

**Fix.** Before each forward pass or loss, an attribute that the previous `compute_loss` changed gets its committed value again.
That covers the Task, the server half and their objects, with containers of up to 1,000 items and tensors of up to 128 MiB.
A first version restored only numbers and small tensors, which separated a cache from its key.
An independent check found four more defects of that fix, which each have a test: an array was not restored with its total (`partial_loss_restore`),
nor a write through `data` (`loss_writes_through_data`), a large constant container was searched in every call (`loss_scan_time`, 29 s for 200 clients),
and a second loss undid what a single pass had stored for the metrics (`metrics_read_training_features`).
A second check found three more: a dict lost the forward pass's entries (`shared_dict_stale_entry`), a float8 attribute raised (`tensor_kind_refused`),
and the metrics of 900 clients took 50 s with a deep model (`deep_model_scan_time`). The search now skips a layer's constants and hooks, and ends with the batches if no loss wrote anything.
A third found that a dict which the forward pass assigns was replaced by the committed one (`assigned_dict_stale`). It now stays, with its entries from before the loss.

Rejected: restoring the value from before the call. A loss that clears what the forward pass has accumulated would then see the sum of all batches.

**Test.** `test_loss_that_counts_its_calls_starts_from_the_committed_count`. **Cost.** Each call searches those attributes twice, and an evaluation keeps a copy of their tensors.

**Open.** Quantization observers update in `forward`, and equal runs reported 0.467 to 0.475. Undoing the forward pass's writes too was rejected:
a layer that merges an adapter into its weight once, and sets a flag, would merge it in every batch.
Parameters, a library's objects and larger values are not covered either, since each call would have to compare them.
