# A failover emptied a replay buffer that derives from `Dataset`

Case `failover_empties_dataset_subclass`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A new leader started with an empty buffer, and the run finished with other weights.

**Cause.** Every `Dataset` was exempt from the restore and from its guard, because it may hold many samples and open files.

**Fix.** The attributes of a dataset that the steps' code writes are state like any other. So are the empty containers and the helpers that this code names. The rest stays exempt.

**Limit.** `__getitem__` is not searched, because it may fill a cache of samples.

**Test.** tests/model/test_indirect_state.py.

**Cost.** Not measured. Each instance of the Task has its steps' code searched once.

## A counter of `__getitem__`

Case `getitem_counter`, found by a review of the manual. A failover reset an offset that a server-side dataset advances in `__getitem__`, whose writes all counted as a cache of samples.
They are now restored if every one of them is a number. Beside a cache they are not: its restored index would name a sample that the new leader lacks.
Test: tests/replica/trainer/test_late_state.py. Cost: those numbers in each state.
