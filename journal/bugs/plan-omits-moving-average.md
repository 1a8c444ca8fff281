# `gpsl plan` omitted the evaluations of a moving average

Case: `plan_undercounts_evaluations_of_moving_average`. Found by an independent test of the operator's tools.

**Symptom.** The plan gave 0.5 equations for each validation input value, and the run 2.75.

**Cause.** Only a client-side update counted as new weights, but the average keeps changing after the last one.

**Fix.** With `ema_decay`, every evaluation after the first update counts. **Cost.** None.

**Test.** `test_moving_average_has_new_weights_after_the_last_client_update`.
