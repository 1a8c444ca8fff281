# A layer that runs over the samples was accepted

Case `causal_mixing_accepted`, found by an independent check of the model checks.

**Symptom.** A client-side LSTM without `batch_first=True` trained, though each row depended on the earlier rows.

**Cause.** Only the first row of two batches was compared.

**Fix.** The second row is compared too. The first sample may shift its random numbers, so a random model is compared with
its training flags cleared. In any mode, a gradient of the second output row for the first input row also shows the mixing.
Without such a gradient, as with tokens, it still escapes if the model draws random numbers in both modes, or if it is random and
mixes only in training.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** At least 20 more passes of two samples in the check, and backward passes if random numbers shift. A stored run with such a layer is refused.
