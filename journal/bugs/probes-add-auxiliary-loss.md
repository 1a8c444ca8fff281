# Probes added penalties to the next batch's loss

Case `probes_add_auxiliary_loss`, found by an independent check of [another fix](stateful-loss-validation.md).

**Symptom.** The validation loss was 0.588 instead of 0.491.

**Cause.** A hook appended a penalty in each forward pass, and the loss consumed the list. No loss followed the passes that probe the output's layout.

**Fix.** What the last loss changed is restored before every forward pass, not only the first.

**Test.** `test_probes_add_no_penalty_to_the_loss_of_the_next_batch`. **Cost.** None.
