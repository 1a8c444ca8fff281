# Edited attributes kept their old values after a code change

Case `code_change_keeps_old_constants`, found by an independent test of training.

**Symptom.** After `accept-build`, the steps mixed new literals with the old `self.loss_weight`.

**Cause.** A state has every number, also one that no step has changed.

**Fix.** It also has the code's digest and a hash of each value as it was built. With other code, a saved attribute or
non-persistent buffer that still has its hash gets the new value, unless two new instances differ in it. Optimizers and
schedulers keep their `state_dict`s, as from a PyTorch checkpoint. Not saving unchanged numbers was rejected, because a
constructor may draw them without a seed.

**Test.** tests/model/test_task_code.py.

**Cost.** 8 bytes for each attribute in training state 4. A state of 0.3.0 has no hashes until one more step has
committed.
