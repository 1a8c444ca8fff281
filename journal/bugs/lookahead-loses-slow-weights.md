# A restore lost Lookahead's slow weights

Case `lookahead_loses_slow_weights`, found by an independent test of training.

**Symptom.** The weights differed from plain PyTorch's after a pause.

**Cause.** The wrapper's `state_dict` returns only the inner optimizer's.

**Fix.** The entries of `optimizer.state` that an overridden `state_dict` omits are saved by parameter name.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** A `state_dict` that returns copies has its tensors saved twice.
