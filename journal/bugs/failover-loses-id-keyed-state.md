# A failover restored the former process's `id(parameter)` keys

Case `failover_loses_id_keyed_state`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A loss kept copies of the weights by `id(parameter)`. A new leader found none of its keys, and took new copies.

**Cause.** An address is an ordinary integer, so it was saved and restored as one.

**Fix.** If a saved value is the address of a module, a tensor of the model, an optimizer, a group or a helper, the state also has that object's name. A restore and an evaluation replace it by their own address.

**Rejected.** Pausing the run, because a log by `id(parameter)` is harmless.

**Limit.** An address inside a string, and that of any other object, is restored unchanged.

**Test.** tests/model/test_indirect_state.py.

**Cost.** Not measured. Each save scans the changed values for large integers, and lists the objects only if it finds one.
