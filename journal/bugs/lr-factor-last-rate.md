# Under --lr-factor, get_last_lr() and a computed key gave the unscaled rate

Case `lr_factor_last_rate`, found by an independent reading of the trainer.

**Symptom.** With a factor of 3, a loss that used such a rate differed from that of a run at 3 times the rate.

**Cause.** A scheduler steps on unscaled rates, and stores them. Code that changed a rate in any way saw unscaled ones.

**Fix.** `get_last_lr()` returns scaled rates, unless the code assigns `group["lr"]`.

**Failed attempts.** Scaled rates for code whose visible assignments are all `*=` or `/=`
[missed a rate set with `update`](lr-factor-misses-updated-rate.md). Refusing code that assigns a rate and calls
`get_last_lr()` [paused an ordinary warm-up](lr-factor-refuses-logged-warm-up.md). Both were undone.

Three designs without a search of the bytecode were rejected on paper:

| Design | Why not |
| --- | --- |
| The factor applies only inside the optimizer's step | A hook's weight decay [misses the factor](lr-factor-hides-rate-from-hooks.md), and stored runs of 0.3.0 change. |
| The code always sees scaled rates, as in 0.3.0 | An assigned constant [misses the factor](own-rate-ignores-factor.md). Refusing every change instead pauses ordinary stored runs. |
| A subclass of `float` marks the scaled rates | `float()`, which `ReduceLROnPlateau` calls, removes the mark, and the factor then applies twice. |

The values before and after an assignment cannot show whether it used the old one. So code that assigns a rate and
uses `get_last_lr()` or a computed key remains a known issue.

**Test.** tests/replica/trainer/test_rate_factor.py and test_known_issues.py.

**Cost.** Code that calls `get_last_lr()` and sets a rate only with `update` or a computed key is refused under a factor. So is code that
assigns `group["lr"]` and reads it on another line, which is a known issue.
