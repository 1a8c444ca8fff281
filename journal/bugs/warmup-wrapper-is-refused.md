# A scheduler that wraps another was refused

Case `warmup_wrapper_is_refused`, found by an independent test of training.

**Symptom.** "a state_dict holds a CosineAnnealingLR".

**Cause.** The inherited `state_dict` returns every attribute.

**Fix.** The state of inner schedulers and helper objects is saved, and loaded into those of the new scheduler.

**Test.** tests/training/test_common_recipes.py.

**Cost.** Part of training state 4.
