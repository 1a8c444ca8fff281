# A builder's gradient hook ended a stored integrated update

Case `builder_hook_drops_integrated_update`, found by an independent check of the trainer's fixes.

**Symptom.** After an upgrade, such a run took plain Adam steps from empty moments, with no error.

**Cause.** [Applying those hooks](builder-hook-skips-client-half.md) had marked the optimizer as modified, so no
integrator loaded its state.

**Fix.** The hooks apply to the integrated update's gradients too.

**Test.** `test_gradient_hook_of_the_builder_keeps_the_integrated_update` in tests/replica/trainer/test_builder_state.py.

**Cost.** None.
