# A failover turned a defaultdict into a dict

`nested_defaultdict_failover`, found by an independent, model-run test of training.

- **How it showed:** A `KeyError` after the failover.
- **Cause:** A state stores containers as their base types.
- **Fix:** Attributes also store the types of `defaultdict`, `OrderedDict`, `torch.Size` and named tuples, by name. A factory without a name comes from the attribute's initial value.
- **Test:** `tests/model/test_unusual_state.py`.
- **Limit:** a `defaultdict` with a lambda that only a step creates [lost its factory at first](late-defaultdict-loses-factory.md).
