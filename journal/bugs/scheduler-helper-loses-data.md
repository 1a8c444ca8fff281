# A restore lost a helper's shared list, its closure and a stored view

Case `scheduler_helper_loses_data`, found by an independent reading of the trainer.

**Symptom.** An inner scheduler or a helper missed the Task's changes to a list. A failover reset a counter in a helper's
closure, and updates of a stored view no longer reached its tensor.

**Cause.** Only the scheduler's own attributes kept their identity, only its own functions were searched, and a state
has each tensor as a copy.

**Fix.** Shared values are found by their paths through inner schedulers, helpers and containers. The functions in the
scheduler's state are searched too. A state lists each tensor that lies within another tensor of the same store or of the
model, and a restore makes it a view again if the values agree. Refusing views was rejected, because a stored slice of the
outputs is harmless. NumPy views, and views across stores, [remain a known issue](remaining-views-restored-as-copies.md).

**Test.** tests/replica/trainer/test_scheduler_objects.py and test_builder_state.py.

**Cost.** One more pass over the saved attributes in each window. A helper that changes data of the Task is now refused,
as is a change of data that a client-side helper reads at a depth above 1.
