# The check failed on a TorchScript client half

Case `torchscript_client_half_is_refused`, found by an independent test of the client's checks. No release has this bug.

**Symptom.** Every client reported an `AttributeError`.

**Cause.** The search for padding rows called `_parameters.get` on every layer. A script module's `_parameters` is no dict.

**Fix.** It reads only embedding layers.

**Test.** tests/client/test_model_check_precision.py.

**Cost.** None.
