# A continuation reset a rate that a hook had lowered

`continue_resets_rate`, found by an independent, model-run test of training.

- **How it showed:** The weights differed by 0.5 from those of a run that began with the longer limit.
- **Cause:** The rate counted as scheduled even without a scheduler.
- **Fix:** Without one, the saved rate stays, times any change of `--lr-factor`.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
