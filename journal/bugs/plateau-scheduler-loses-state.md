# A restore reset a ReduceLROnPlateau that the loss steps

Case `plateau_scheduler_loses_state`, found by an independent test of training.

**Symptom.** The rate fell at other steps after a failover.

**Cause.** No scheduler was searched, and only those of the constructor were guarded.

**Fix.** The attributes of any scheduler but the halves' own are saved. An additional optimizer from `build_optimizer`
is guarded like one from the constructor.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** None.
