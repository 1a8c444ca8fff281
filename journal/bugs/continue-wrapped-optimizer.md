# A continuation made a run with a wrapped optimizer impossible to resume

`continue_wrapped_optimizer`, found by an independent, model-run test of training.

- **How it showed:** `KeyError: 'param_groups'` at every restore.
- **Cause:** The new rates were written into the saved `state_dict`, whose layout a wrapper chooses.
- **Fix:** They are written into the optimizer's groups after it has loaded.
- **Test:** `tests/model/test_unusual_state.py`.
