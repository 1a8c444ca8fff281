# A continuation restored a buffer of the old horizon

Case `continue_old_horizon_in_buffer`, found by an independent test of training.

**Symptom.** An `IndexError` in the first added step.

**Cause.** [The earlier fix](continue-old-horizon.md) covered only attributes.

**Fix.** `trainer/built_values.py` covers buffers and the options of parameter groups too.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** A continuation builds two more instances of the Task instead of one.
