# NumPy views, and views across stores, are still restored as copies

A known issue since [the fix for tensor views](scheduler-helper-loses-data.md). Both reproduce: the weights differ after a failover.

**Attempt across stores.** The Task's store also took the tensors of the server half's store as bases, in 16 lines. That
repaired a Task's view of the model's tensor, but not the reverse. It also broke a case that works: if the Task holds a tensor,
and both hold the same row of it, the Task's row was attached to the model's copy instead of the tensor. It was reverted.
A correct fix chooses each base among all stores at once, which needs a new entry in the state.

**NumPy.** A restore keeps each tensor object and assigns its `data`. NumPy 2.4 refuses that assignment, so the array must be
replaced in every attribute, container and closure that holds it. That was not implemented.

**Tests.** The expected failures in tests/replica/trainer/test_builder_state.py.
