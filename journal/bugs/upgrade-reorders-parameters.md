# An upgrade from 0.2.0 gave Adam's moments to other parameters

`upgrade_reorders_parameters`, found by an independent, model-run test of training.

- **How it showed:** Two server-side layers exchanged their moments if `forward` read a layer's dtype early.
- **Cause:** `split_model` registers layers in the order of their first use, and 0.3.0 stopped counting reads of metadata.
- **Fix:** For a state without [names](optimizer-order-failover.md), the optimizer is built while the half has the order of the stored keys.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
- **Later:** if the order of the client half changed, so did its fingerprint. That has [a fix of its own](upgrade-reorders-client-layers.md).
