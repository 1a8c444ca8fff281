# An unfrozen layer joined the wrong parameter group

`unfrozen_layer_joins_wrong_group`, found by an independent, model-run check of [an earlier fix](unfrozen-gradients-accumulate.md).

- **How it showed:** The unfrozen matrix had no weight decay, and the biases had 0.1.
- **Cause:** The groups of the two calls of `build_optimizer` were matched by index, but their order can depend on the parameters.
- **Fix:** They are matched by their options, and then by shared members. Without a match, unfreezing stops the run by name.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
