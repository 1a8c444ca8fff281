# A wrapper appears in a scheduler's state

Case `lr_factor_wrapper_enters_scheduler_state`, found by an independent check of the trainer's fixes.

**Symptom.** Under `--lr-factor`, a loss that reads the rate and pickles `plateau.state_dict()` pauses the run.

**Cause.** The [wrapper of the scheduler's step](lr-factor-refuses-logged-rate.md) was an attribute during the pass.

**Fix.** It replaces the method of the scheduler's class instead.

**Test.** `test_loss_can_save_its_scheduler` in tests/replica/trainer/test_rate_factor.py.

**Cost.** None.
