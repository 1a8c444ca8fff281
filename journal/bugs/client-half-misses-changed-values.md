# The leader missed changes of values that the client half reads

Cases `client_layer_misses_changed_values`, `client_gradient_hook_misses_flag` and `scheduler_builder_value_misses_clients`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A step or `build_scheduler` changed a dict entry, a list, an array, a mask, a server-side buffer or a gradient hook's flag. The clients kept the old value, and the run reported `is_exact`.

**Cause.** The leader described only scalars and the sums of tensors, dropped every name that a function with any assignment mentioned, ignored gradient hooks, and took its reference after all builders.

**Fix.** `CodeSearch` finds what the client half's code and hooks can name, and `ReadValues` compares the content: containers whole, arrays by checksum, and other objects by identity.
That includes closures, default arguments, submodules and other modules' tensors. `ClientValues` also compares around each later builder.
A value is exempt only if the client's own code accumulates in it, never reads it, or is the only code that writes it. That code can run on the leader if both halves share a hook or a helper.

**Rejected.** Comparing all that the half can reach, without names. A hook that is a method reaches the Task, so every step counter would pause the run.
Refusing a `training` flag that `build_server_model` sets, because `eval()` for a shape inference is ordinary. The client half gets `train()` after that builder instead.

**Failed attempt.** A name counted for every object, so `tensor.mean()` in a hook watched the list `Task.mean`. A method's `self.x` now refers only to its class, and a name that is only called refers only to callables.

**Later fixes.** [A builder's value around the cut](builder-changes-code-before-cut.md), [a shared method](shared-method-hides-changed-value.md) and [a lambda hook](lambda-hook-counts-as-log.md).

**Test.** tests/replica/trainer/test_client_values.py.

**Cost.** Measured on one client half each: a comparison takes 25 instead of 15 µs for 3 modules, and about 4 instead of 2.7 ms for 401. It runs once in a window. Each restore searches twice, for about 50 ms with 401 modules.
