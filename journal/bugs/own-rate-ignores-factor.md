# --lr-factor had no effect on a rate that the Task sets

Case `own_rate_ignores_factor`, found by an independent, model-run reading of the trainer, and reproduced in one
process.

**Symptom.** The continued run trained at the old rate.

**Cause.** The factor was applied to the groups once, and the Task overwrote it.

**Fix.** The forward pass, the loss and the step hooks see unscaled rates, and what they set is scaled. Scaling every
changed rate was rejected, because `lr *= 0.9` would get the factor in each step.
That now applies [only to code that sets rates](lr-factor-hides-rate-from-hooks.md).

**Test.** tests/training/test_late_changes.py.

**Cost.** Three context managers in each step.
