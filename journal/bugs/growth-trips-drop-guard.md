# New samples counted as lost ones

Case: `growth_trips_drop_guard`. Found by an independent test of the sampling.

**Symptom.** Three clients grew by 10%, and one unreadable sample in the boundary step held the run for good: "300 no
longer listed".

**Cause.** The guard compared the closing epoch's lists with holdings that already had the next epoch's counts.

**Fix.** Within an epoch, the guard uses the holdings with which that epoch began. It costs nothing.

**Test.** `test_samples_that_enter_the_next_epoch_are_no_loss_of_the_current_one` in
tests/replica/coordinator/test_drop_guard.py.
