# Under --lr-factor, get_last_lr() and a computed key gave the unscaled rate

Case `lr_factor_last_rate`, found by an independent reading of the trainer.

**Symptom.** With a factor of 3, a loss that used such a rate differed from that of a run at 3 times the rate.

**Cause.** A scheduler steps on unscaled rates, and stores them. Code that changed a rate in any way saw unscaled ones.

**Fix.** `get_last_lr()` returns scaled rates wherever the groups have them, and counts as a read. Code whose only
assignments are `*=` and `/=` sees scaled rates, so it may read them in any way.

Three designs without a search of the bytecode were rejected on paper:

| Design | Why not |
| --- | --- |
| The factor applies only inside the optimizer's step | A hook's weight decay [misses the factor](lr-factor-hides-rate-from-hooks.md), and stored runs of 0.3.0 change. |
| The code always sees scaled rates, as in 0.3.0 | An assigned constant [misses the factor](own-rate-ignores-factor.md). Refusing every change instead pauses ordinary stored runs. |
| A subclass of `float` marks the scaled rates | `float()`, which `ReduceLROnPlateau` calls, removes the mark, and the factor then applies twice. |

The values before and after an assignment cannot show whether it used the old one. So code that assigns with `=` and
reads by a computed key remains a known issue.

**Test.** tests/training/test_rate_factor.py and test_known_issues.py.

**Cost.** Code that assigns a rate with `=` or adds a group, and logs `get_last_lr()`, is now refused under a factor.
