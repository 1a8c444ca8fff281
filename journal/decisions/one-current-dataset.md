# One current dataset instead of order probes

**Problem.** At an epoch's end, two epochs were open, and their datasets could share objects. Probes guessed what the second
`load_dataset` call had changed. They missed a partial shuffle, a transform in a global or a file, and one that simulated clients
share. They refused a slow dataset that redraws its inputs. An in-place augmentation was found only in the one probed row.

| Option | Result |
| --- | --- |
| A process for each epoch's dataset | An earlier prototype failed 45 client tests, rebuilt a Task's cache in each epoch, and needs 2 to 6 processes for each simulated client. Not pursued. |
| Fork a snapshot while two epochs are open | A fork and exit of a client took 24 to 33 ms. Up to one process for each sample of the tail in a simulation, no CUDA, and state in a file still changes. Not built. |
| Repeat `load_dataset` at every switch | Right for all state, but three loads for each epoch instead of one. Kept as the fallback. |
| **Read the tail before the next load, and repeat the call only if that batch is missing** | Chosen. The client knows the boundary step's window from its chain, so the batch is a pure cache with the same random state. |

This deleted `epoch_order.py`, `row_mapping.py` and `transform_state.py`. A synthetic client's second inventory fell from 53 to 59 ms of CPU to
19 to 23 ms, and a request stayed at 411 to 458 µs.

After a repeated call, a dataset with ids is replaced, because an old object may hold a stale copy of its ids. One without ids is kept, because the
data may have grown; the [use log](use-log.md) guards it.

**Wrong guess.** Reading the tail early does not suffice in a simulation: another client may already have loaded the next epoch on the same Task.
Repeating the call there shuffles a cached dataset again. So every simulated client repeats it, whatever the timing, and finds its tail by content.
A cached dataset that is shuffled in place used each of 1,327 samples once in each of 3 epochs. With ids and a transform in a global, its weights were bit-identical
through a leader kill and a client kill.

**Stored samples.** Tensors' version counters miss NumPy and count changes of fresh tensors. So the client loads a chunk from a fixed random state before and
after its use. One load before is too few: three flips equal one. The refusal is final, because a sample that was erased in place passes the next check.
Comparing every row of a slow dataset would quadruple its decoding, so a time budget limits the check; a rare change in such a dataset can escape it.
An in-place normalization cannot be made bit-identical without a snapshot. It was refused on some clients, and now is on all.

**0.3.0's runs.** The emulation of its redrawn splits and of its call order is gone. Content probes cannot tell two splits apart if one
column dominates, so an allocation's new `probe_magnitude` identifies those of this release. The call order is tested on new instances of the Task.

**Sparse labels.** With fewer than 3 nonzero probed labels, each label is compared with the limit when it is used. That replaced the repeated label probes.

**Tests.** tests/client/test_use_log.py, test_reused_dataset.py and test_former_runs.py.
