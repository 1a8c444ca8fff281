# A failover gave Adam's moments to other parameters

`optimizer_order_failover`, found by an independent, model-run test of training.

- **How it showed:** With a group built from a set, weights differed by 0.2, or the trainer died of SIGSEGV.
- **Cause:** A `state_dict` identifies parameters by index, and each replica has its own hash seed.
- **Fix:** State format 4 has the parameter names of each group. A restore gives the new optimizer those groups and that order before it loads. An older state whose moments have the wrong shape is refused.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
- **Limit:** an older state does not say in which order its process iterated over the set.
