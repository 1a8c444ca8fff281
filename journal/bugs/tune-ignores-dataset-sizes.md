# Rehearsals had the planned steps although the datasets changed size

`tune_ignores_dataset_sizes`, a known issue that [an earlier fix](tune-repeats-first-epoch.md) left. It has no script.

**Symptom.** With shrinking datasets, `gpsl tune` trained beyond the last epoch. With growing ones it ended early.

**Cause.** The windows were planned from the first epoch's size.

**Fix.** The planner asks for each epoch's size when it reaches that epoch. With less data than the population, the size changes in proportion.
The schedulers keep the planned horizon, as in a real run.

**Test.** `test_windows_follow_the_size_of_each_epoch` in `tests/planning/test_rehearsed_data.py`.

**Cost.** None: the datasets that were counted are those that train.
