# The client half stepped without a gradient

**Case:** `unused_activations_step_client`, found by an independent test of the default's accuracy. After 80 of 100 steps with detached
activations, the client half's weight norm was 1.64, against 3.50 in a plain loop. A loss that returns a constant for a batch without events also differed.

**Cause.** The trainer sends zeros for a missing activation gradient. The clients' sum was then zero rather than absent, so the optimizer applied momentum and weight decay.

**Fix.** The trainer records whether any step of a window reached the activations. If none did, the client-side optimizer gets no gradients, as in
PyTorch. That deletes `split_model`'s refusal of detached activations with weight decay, which saw only the first batch.

**Tests.** `test_step_without_an_activation_gradient_skips_the_client_parameters`, `test_detached_client_half_does_not_decay`. **Cost.** None.

**Failed attempt.** A window that requested no activation gradients also counted as detached, which failed `test_hook_matches_a_plain_loop`.
