# Rehearsals repeated the first epoch's dataset

Case `tune_repeats_first_epoch`. Found by an independent test of the operator's tools.

**Symptom.** For a Task that draws new samples in each epoch, `gpsl tune` passed 32 x 3 with a loss deficit of -0.28.
The real deficits were +0.05 to +0.09.

**Cause.** `PooledData` loaded only epoch 0, which the model memorized.

**Fix.** It loads each epoch's datasets once the previous epoch's rows are read, and draws anew if the counts change.
With less data than the population, an epoch takes several passes. A rehearsal still has the planned step count if the
datasets shrink. It costs one `load_dataset` and its checks for each client and epoch.

**Test.** `test_each_epoch_trains_on_its_own_dataset` in `tests/planning/test_rehearsed_data.py`.
