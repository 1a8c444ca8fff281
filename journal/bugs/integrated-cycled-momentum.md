# The integrated update ignored changes of the momentum

`integrated_cycled_momentum`, found by an independent, model-run test of training.

- **How it showed:** With `OneCycleLR`, single steps differed from plain PyTorch by 0.01.
- **Cause:** It kept a weighted mean of the gradients and a sum of their weights, which equal SGD's buffer and Adam's bias correction only for constant momenta.
- **Fix:** SGD's mean is rescaled when the momentum changes, and Adam's corrections are powers of the present betas. Stored sums are converted at a restore.
- **Test:** `tests/replica/trainer/test_integrated_update.py`, `test_single_steps_without_delay_equal_the_optimizer`.
