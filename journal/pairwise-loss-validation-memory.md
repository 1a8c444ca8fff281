# A contrastive loss needed quadratic memory in validation

Case `pairwise_loss_validation_memory`, found by an independent test of Tasks.

**Symptom.** With 20,000 validation samples, the trainer peaked at 8.2 GiB. It now peaks at 0.3.

**Cause.** `compute_loss` got all rows at once.

**Fix.** If a square tensor in the loss grows from 2 to 3 copies of a batch, the result is the weighted mean of the
batches' losses. Using that mean always [was rejected](validation-stale-auxiliary-loss.md). A loss that has its pairs only in
one flat dimension, as from `pdist`, is still pooled.

**Test.** tests/training/test_output_shapes.py.

**Cost.** Two more calls of `compute_loss` in each evaluation. Such a loss has another scale than in 0.3.0.
