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
`load_counters.py` now restores each such number, also inside a `Subset` or a `ConcatDataset`, unless it can select a load or another write, or depends on a value that is not restored.
A restored shard index would name samples that the new leader lacks. A counter that selects a load therefore still begins again.

Failed attempt: restoring the numbers if the class's methods write nothing else. An independent test showed that this missed a buffer that a function fills, so the steps read zeros (`failover_restores_shard_index_without_its_buffer`),
and that a log call or a library's base class disabled it (`failover_resets_getitem_counter`).
Rejected: restoring the buffer too, because a shard above 64 KiB would pause a Task that trains correctly.

Test: tests/replica/trainer/test_late_state.py. Cost: those numbers in each state.
