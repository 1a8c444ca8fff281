# A failover emptied a replay buffer that derives from `Dataset`

Case `failover_empties_dataset_subclass`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A new leader started with an empty buffer, and the run finished with other weights.

**Cause.** Every `Dataset` was exempt from the restore and from its guard, because it may hold many samples and open files.

**Fix.** The attributes of a dataset that the steps' code writes are state like any other. So are the empty containers and the helpers that this code names. The rest stays exempt.

**Limit.** `__getitem__` is not searched, because it may fill a cache of samples.

**Test.** tests/model/test_indirect_state.py.

**Cost.** Not measured. Each instance of the Task has its steps' code searched once.

## A counter of `__getitem__` (open)

Case `getitem_counter`, found by a review of the manual. A failover resets an offset that a server-side dataset advances in `__getitem__`, whose writes all count as a cache of samples.

Two attempts restored such numbers. Independent tests showed that each silently changed the weights of Tasks that had trained correctly, so both are undone.

1. Restoring the numbers if the class's methods write nothing else (7b5cb832). This missed a buffer that a function fills, so the steps read zeros (`failover_restores_shard_index_without_its_buffer`).
   A log call or a library's base class disabled it (`failover_resets_getitem_counter`).
2. Restoring each number unless its flow through the source can select a load or another write (54764b4a). This took `row = self.file.read(32)` for a transform (`failover_restores_position_of_sequential_reader`),
   and `self.file.seek` for the dataset's own `seek` (`failover_restores_file_position_without_seek`). The restored position then differed from the offset of the reopened file.

Both fail for one reason: a number may describe state that is not restored, and the source does not reliably show which.
Rejected: restoring the buffer too, because a shard above 64 KiB would pause a Task that trains correctly.

Test: tests/replica/trainer/test_late_state.py. The counters are expected failures. The shards and file readers must pass with any later fix.
