# A client's entry undid the reductions of a plateau scheduler

Case `entry_resets_plateau_rate`, found by an independent check of [the longer horizon](return-keeps-short-horizon.md).

**Symptom.** The rate rose from 0.00001 to 0.001 when a small client entered.

**Cause.** A new horizon replaced each rate by that of a new scheduler, here a warm-up that ignores the horizon.

**Fix.** If the schedulers reach the same state and values under both horizons, the saved ones stay.
A scheduler that does use the horizon gets [the Task's changes again](longer-horizon-resets-lowered-rate.md).

**Test.** `tests/replica/trainer/test_longer_horizon.py`.

**Cost.** An entry advances the schedulers twice more.
