# A layer that runs over the samples was accepted

Case `causal_mixing_accepted`, found by an independent check of the model checks.

**Symptom.** A client-side LSTM without `batch_first=True` trained, though each row depended on the earlier rows.

**Cause.** Only the first row of two batches was compared.

**Fix.** The second row is compared too. The first sample may shift its random numbers, so a random model is compared with
its training flags cleared. Causal mixing still escapes if the model draws random numbers in both modes, or if it is random and
mixes only in training.

**Test.** tests/training/test_output_shapes.py.

**Cost.** At least 20 more passes of two samples in the check. A stored run with such a layer is refused.
