# Tuning minimized an AUROC

Case `tune_minimizes_auroc`. Found by an independent test of the operator's tools.

**Symptom.** `--metric "auroc_Volume loss"` passed the schedule that lost most. `neg_log_loss` was minimized too.

**Cause.** Any name that ended in `loss` or `error` was minimized before the other rules applied.

**Fix.** The rule of early stopping comes first. A name with a negation or with words of both directions needs `:min` or
`:max`, except `dice_loss` and `iou_loss`. So a name such as `f1_loss` now needs the suffix.

**Tests.** The two tests of directions in `tests/planning/test_search.py`.
