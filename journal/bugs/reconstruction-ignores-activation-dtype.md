# The reconstruction ignored activation_dtype

Found by an independent test of the operator's tools.

**Symptom.** `gpsl plan` gave the same figure for `qint4` as for `float32`, so it was no lower bound on what the leader
can recover.

**Cause.** The search started from unrounded activations.

**Fix.** They pass through the wire encoding first. With a quantized type, a later cut's figure no longer raises an
earlier one's. It has no cost.

**Test.** `test_reconstruction_starts_from_the_quantized_activations` in `tests/planning/test_plan.py`.

**Effect on the X-ray example.** Its default cut gave 37% with both `float32` and `qint4`, on a set of 256 generated images at 224
pixels and with pretrained weights. So quantization hides nothing there, and its README keeps the 44% that an earlier
measurement reached. The two other cuts gave 48% (55% before) and 6% (the same).
