# A prefixed export of 0.2.0 was refused as initial weights

Case `prefixed_export_is_refused`, found by an independent test of the operator's tools.

**Symptom.** It had unknown tensors if a client-side layer had two names.

**Cause.** Those states have an untrained copy of the layer in the server half.

**Fix.** The loader replaces each copy by the trained tensor.

**Test.** tests/model/test_weight_file_keys.py.

**Cost.** None.
