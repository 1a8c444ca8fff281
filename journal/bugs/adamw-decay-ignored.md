# The integrated update removed AdamW's weight decay

`adamw_decay_ignored`, found by an independent, model-run test of training.

- **How it showed:** Unused weights shrank by 0.01% instead of 16%.
- **Cause:** The update subtracted an estimate of the random walk's growth from the decay, which cancelled any usual value. That was fitted to one transformer at a high staleness.
- **Fix:** The subtraction is deleted. [A lower staleness](../decisions/high-adam-rate.md) pays for it.
- **Test:** `tests/replica/trainer/test_integrated_update.py`, `test_usual_weight_decay_shrinks_small_weights_as_the_optimizer_does`. It replaces the test of the subtraction.
