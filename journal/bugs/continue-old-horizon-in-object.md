# A continuation restored the old horizon in a helper object

`continue_old_horizon_in_object`, found by an independent, model-run check of an earlier fix.

- **How it showed:** The added steps trained at a rate of 0.
- **Cause:** The first fix compared only the Task's own attributes.
- **Fix:** [All restored attributes are compared](continue-old-horizon.md).
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
