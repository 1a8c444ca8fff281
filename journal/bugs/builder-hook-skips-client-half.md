# A gradient hook from build_optimizer did not run for the client half

Case `builder_hook_skips_client_half`, found by an independent check of the trainer's fixes.

**Symptom.** Masked columns trained.

**Cause.** The clients do not call that builder, and the trainer assigns their gradients without a backward pass.

**Fix.** The trainer applies those hooks to the window's mean gradient, before clipping. A refusal was rejected, because
it would stop a stored run.

**Test.** tests/replica/trainer/test_builder_state.py.

**Cost.** A copy of the gradients in each window.
