# Indices of rarely selected rows met other samples' labels

Case `rare_indices_validation`, found by an independent test of Tasks.

**Symptom.** The server half returned `where(mask)` and a subgroup's logits. If the first batch selected no row, that accuracy was 0.53 instead of 0.98.

**Cause.** Only the first batch was probed for indices into the batch.

**Fix.** An empty integer output stays undecided, and the probe of each later batch looks for indices. They lead to a single forward pass.

**Test.** `test_indices_may_select_no_row_of_the_first_batch`. **Cost.** The activations are kept until a batch decides.
