# Constant noise made a rejection loop infinite

Case `truncated_noise_hangs_client`, found by an independent test of the client checks. No release has this bug.

**Symptom.** A client whose half called `nn.init.trunc_normal_` in its forward pass never joined.

**Cause.** `ConstantNoise` filled each draw with 0.5, whatever its distribution, and the loop draws until all values are within its bounds.

**Fix.** The constant follows the draw's mean, standard deviation or bounds. A pass raises after 1,024 draws, and the comparison then uses evaluation mode.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** Not measured. A model with more draws in one pass is compared only in evaluation mode.
