# A restore reset the closure of a decorated hook

Case `decorated_hook_loses_state`, found by an independent test of training.

**Symptom.** A pruning hook with `@torch.no_grad()` lost its masks.

**Cause.** The wrapper belongs to PyTorch, whose functions are not searched.

**Fix.** A wrapper is searched if the function that it wraps is.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** None.
