# The gradients of an unfrozen layer added up over all steps

`unfrozen_gradients_accumulate`, found by an independent, model-run test of training.

- **How it showed:** The layer differed from plain PyTorch by more than 1.
- **Cause:** Only the parameters that were trainable at construction were reset and clipped.
- **Fix:** All are. A Task that uses the argument of `build_optimizer` never trained such a layer at all. The layer now joins the group that a call with all parameters gives it.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
- **Cost:** one more call of `build_optimizer` at each restore, if the server half has frozen parameters.
