# One input column in a large unit stopped the others from learning

`unscaled_input_column`, found by an independent, model-run test of training.

- **How it showed:** 50 to 56% on two classes, against 88 to 98% in plain PyTorch.
- **Cause:** Adam's denominator had a floor of 0.1 times its layer's mean, which the large column dominated. The floor kept the change of basis from leaking into weights without a gradient.
- **Fix:** The floor is gone. Instead, no weight moves further in a window than Adam would move it for a gradient of its present or its usual size, which does not depend on any column's unit. Three seeds reach 87.6, 97.0 and 94.6%, against 86.5, 96.2 and 93.8% for plain PyTorch on the same batches.
- **Test:** `tests/replica/trainer/test_integrated_update.py`, `test_input_columns_in_a_large_unit_do_not_slow_the_others`.
- **Failed attempts:** the layer's median as the floor cures this Task, but lost 0.7 to 1.7 points more than the bound on three deep client halves. A bound from the usual size alone let weights with a gradient below `eps` drift, so those get only their present one.
- **The case's comparison is too noisy.** It uses other sample orders, whose standard deviation is 4 to 8 points, and plain PyTorch on the run's own batches would fail it. Compare on the same batches.
