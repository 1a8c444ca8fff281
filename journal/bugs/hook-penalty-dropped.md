# An auxiliary loss from a client-side hook was dropped

Case `hook_penalty_dropped`, found by an independent test of the Tasks. A hook appended a penalty to a list of the Task, which stays empty on the leader.
The client's check searched only the attributes of the modules.

It now asks the garbage collector for every differentiable scalar that outlives a pass. It also refuses a differentiable tensor of any shape in a Task attribute or global
that `compute_loss` names, directly or through the methods, properties and functions that it names. Refusing all such tensors would refuse `weight_norm` and saliency hooks. A tensor that is no scalar, and that the loss reads from
an attribute of another object, [escaped at first](helper-object-hides-penalty.md).

Tests: `test_client_side_hook_that_split_training_would_change_is_refused` and `test_client_side_tensor_that_the_loss_reads_indirectly_is_refused`. Cost: two scans of the heap when a client loads a Task.
