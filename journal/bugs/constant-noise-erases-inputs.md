# A random input mask disabled the comparison of a batch with its parts

Case `input_mask_hides_squeeze`, found by an independent test of the client checks.

**Symptom.** A client half with `squeeze()` and `masked_fill(torch.bernoulli(p).bool(), 0)` reported `is_exact`, with weights that differed from a plain loop's by 0.016.

**Cause.** `ConstantNoise` made every Bernoulli value 1, which here means "masked". All rows then had equal outputs in any partition.

**Fix.** If a Bernoulli probability is below 0.5, the comparison also runs with the more probable values. If two samples have equal outputs with every constant, it also runs in evaluation mode.

**Limit.** A mask from `torch.rand` that covers most values of only one branch still hides that branch (`xfail`).

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. One more forward pass for a random model, and a second comparison for one with such a mask.
