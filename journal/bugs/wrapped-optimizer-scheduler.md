# The scheduler had no effect on a wrapped optimizer

`wrapped_optimizer_scheduler`, found by an independent, model-run test of training.

- **How it showed:** The server half kept its initial rate.
- **Cause:** `load_state_dict` replaces the inner optimizers' groups with copies, and every run begins with a restore.
- **Fix:** A restore writes the loaded values into the original groups and `state` of the optimizer and of those that it holds.
- **Test:** `tests/model/test_unusual_state.py`.
