# The inner tensors of a wrapper subclass were saved as attributes

Found by the slow tests.

**Symptom.** On the emulated device, a large one was refused, and a restore moved one to another device.

**Cause.** Every parameter's `__dict__` was saved, but that of a wrapper subclass has the parameter's own data.

**Fix.** Parameters with their own `__torch_dispatch__` are omitted, as in 0.3.0.

**Test.** tests/training/test_emulated_device.py.

**Cost.** An attribute that the Task adds to such a parameter needs `Task.state_dict`.
