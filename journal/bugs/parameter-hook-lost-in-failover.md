# A failover lost a parameter's hooks and attributes

Case `parameter_hook_lost_in_failover`, found by an independent test of training.

**Symptom.** Pruned weights trained again.

**Cause.** Only modules were watched.

**Fix.** A parameter's attributes are saved. A step that adds or removes a gradient hook pauses the run by name. A hook
of `build_optimizer`, which each restore registered once more, now exists once.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** One more pass over the parameters in each window.
