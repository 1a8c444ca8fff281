# An accumulating optimizer trained on every fourth batch

Case `optimizer_zero_grad_ignored`, found by an independent test of training.

**Symptom.** The other batches' gradients were discarded.

**Cause.** The trainer resets the gradients itself, and never called `zero_grad`.

**Fix.** It calls an overridden `zero_grad` after each step, and refuses the Task if a gradient remains. Supporting it
would put the gradients into every state.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** None.
