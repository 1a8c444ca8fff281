# Under --lr-factor, hooks read the unscaled rate

Case `lr_factor_hides_rate_from_hooks`, found by an independent check of the trainer's fixes.

**Symptom.** Weight decay in a step hook was 10 times too strong. A loss that read the rate had the same error.

**Cause.** The [fix for rates that the Task sets](own-rate-ignores-factor.md) gave unscaled rates to all of its code.

**Fix.** Code sees the scaled rates, unless its instructions show that it sets rates and reads them only to do so. If
any other code changes a rate, its step is refused. Refusing every change was rejected, because a `ReduceLROnPlateau` in
the loss works in 0.3.0. A setter that also reads a rate through a computed key still gets the unscaled one, and so
does [its `get_last_lr()`](lr-factor-last-rate.md).

**Test.** tests/replica/trainer/test_rate_factor.py.

**Cost.** Code that both sets a rate and uses it cannot run under `--lr-factor`.
