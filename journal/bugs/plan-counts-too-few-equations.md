# `gpsl plan` counted too few equations

Case: `plan_omits_validation_equations`, `plan_counts_grey_views_three_times`, `plan_names_late_epoch_after_trial`. Found by an independent test of `gpsl plan` and `gpsl tune`.

**Symptom.** A run of one epoch revealed every validation input, while the plan named epoch 2.

**Causes.** Evaluations were not counted. Only the first or last dimension could be the colour channels. A failed trial's rows counted as its successor's epochs.

**Fix.** `validation_equations` counts each evaluation of new client weights. Any dimension before the pixels may be the channels, and the smallest count applies. A successor begins at epoch 1.

**Cost.** A key in the JSON. No time.

**Tests.** The last two in tests/planning/test_exposure.py, and `test_grey_views_count_once` in tests/planning/test_input_values.py.
