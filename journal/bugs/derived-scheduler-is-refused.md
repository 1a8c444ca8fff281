# A loss could not read the rate from a scheduler of the Task's own class

Case `derived_scheduler_is_refused`, found by a sweep of scheduler recipes across failovers.

**Symptom.** `self.scheduler.get_last_lr()` in the loss paused the run with "its state has changed, which a failover could
not restore". So did `self.optimizer.param_groups`. PyTorch's own classes were accepted.

**Cause.** The check for hidden state exempted objects by their package, although a half saves any such `state_dict`.

**Fix.** It also exempts the halves' optimizers and schedulers.

**Test.** `test_loss_reads_the_rate_from_an_object_of_its_own_class` in tests/replica/trainer/test_scheduler_objects.py.

**Cost.** None.
