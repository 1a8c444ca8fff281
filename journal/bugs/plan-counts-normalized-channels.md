# The plan counted a normalized grey image three times

Case `plan_counts_normalized_channels`. Found by an independent test of the operator's tools.

**Symptom.** With ImageNet's normalization, as in the X-ray example, `gpsl plan` gave a third of the equations for each
input value, and too late an epoch.

**Cause.** A grey image counted once only if its channels were equal.

**Fix.** The count uses the rank of the centred channels, with the channels first or last. An image whose channels are
nonlinear functions of one another still counts each of them.

**Test.** `tests/planning/test_input_values.py`. Its colour image was an `arange`, whose channels differ only by offsets,
and is now random.
