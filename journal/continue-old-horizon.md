# A continuation restored the old horizon

`continue_old_horizon`, found by an independent, model-run test of training.

- **How it showed:** The added steps trained at a rate of 0.
- **Cause:** The saved attributes overwrote the `total_steps` that `build_scheduler` had just stored.
- **Fix:** A continuation runs the builders with the old and the new total, and does not restore a value that differs between them, unless a step has changed it. The same holds for a number that the Task's constructor derives from the limits.
- **Test:** `tests/training/test_parameter_structure.py`.
- **Limit:** a number that a model's constructor derives from the limits keeps its old value.
