# A run with an added, scheduled parameter group could not continue

`continue_added_group_scheduler`, found by an independent, model-run check of an earlier fix.

- **How it showed:** A `ValueError` of `LambdaLR` at the first added step.
- **Cause:** The new scheduler was built for the optimizer's initial groups.
- **Fix:** The optimizer gets a group for each of the saved scheduler's base rates before `build_scheduler` runs. A failover needs the same for a `LambdaLR`, whose functions are not saved.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
