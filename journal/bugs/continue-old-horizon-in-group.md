# A continuation restored the old horizon into a parameter group

Case `continue_old_horizon_in_group`, found by an independent test of training.

**Symptom.** The added steps trained at a rate of 0.

**Cause.** That of [the buffers](continue-old-horizon-in-buffer.md).

**Fix.** The same.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** None.
