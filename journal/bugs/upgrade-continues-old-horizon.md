# A run of 0.3.0 continued with its old horizon

`upgrade_continues_old_horizon`, found by an independent, model-run check of an earlier fix.

- **How it showed:** The added steps trained at a rate of 0.
- **Cause:** The first fix needed values that older states lack.
- **Fix:** [The comparison](continue-old-horizon.md) needs only the old limits.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
