# The plan spread the equations evenly over the epochs

Case `plan_averages_exposure_over_epochs`. Found by an independent test of the operator's tools.

**Symptom.** A run reached one equation for each input value in epoch 1, and `gpsl plan` named epoch 4.

**Cause.** It divided the run's total by the epochs, but a ramp's short first windows give several times as many sums.

**Fix.** `count_equations` adds them window by window. Only an epoch that the run does not reach is extrapolated from
the mean. It has no cost.

**Test.** `test_short_first_windows_determine_the_inputs_in_the_first_epoch` in `tests/planning/test_exposure.py`.
