# A scalar parameter changed the validation loss

Case `scalar_output_changes_dice_loss`, found by an independent check of validation.

**Symptom.** With a temperature beside the logits, a Dice loss was 0.606 instead of 0.486.

**Cause.** Any output without rows selected the mean of the batches' losses.

**Fix.** Only one that differs between the batches does.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** None.
