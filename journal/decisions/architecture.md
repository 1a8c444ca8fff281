# Processes, the ledger and attempts

These decisions were made before any measurement. Each says what has been measured since.

## Four kinds of process in a replica

The starting design had consensus, trainer and gateways, and left open where the pipeline's bookkeeping runs.

| Option | Problem |
| --- | --- |
| In the consensus process | Assembling 100 MB of activations would delay heartbeats |
| In a thread of the trainer | Its Python time comes out of the step loop, through the GIL |
| In the gateways, with shared memory | An obsolete write must be fenced, the logic cannot run in a simulation, and containers limit `/dev/shm` |
| **A process of its own** | One more hop and copy |

On `lan.toml` the three coordinator processes take 0.4 cores together while the trainer is saturated, so a thread
would have cost it about a third of its time. The hop shows only at 1 x 1.

Gateways hold no window state. They get batches for their own sessions, and when a session opens the coordinator
repeats that client's requests. That one path covers reconnection, client restart and failover.

## The log is the ledger

A compacted log needs a snapshot transfer, and a separate ledger needs its own replication, or three wiped disks in
a row would lose it. Entries are small (2 bytes a sample), so the log is never compacted and only blobs are
collected. A local snapshot keeps restarts short. The cost is that a wiped replica fetches the whole log.

Wrong guess: the chain file needs no fsync, since it can be rebuilt. The snapshot was fsynced and the chain was
not, so 61 of 62 power losses made the snapshot unusable and replayed the whole log. With the chain synced first,
0 of 37 did.

## Every discontinuity starts a new attempt

Failover, departure, return, an unreadable sample, an operator's command and the end of an epoch all discard the
pipeline, and the next one restores the trainer from the committed blob. So the restore path runs in every test
with two epochs, and there is no second way to repair a pipeline. The cost: each unreadable sample discards the
windows in flight (233 corrupt samples cost 166 attempts in one run).

The leader keeps two copies of the state, committed and proposed. Proposals build on each other without waiting,
and an attempt starts only when the two are equal.

## A client's order follows from committed state alone

A boundary step's head must avoid the client's tail, which depends on the previous epoch's order, and so on back.
If the sample list changed in between, a client with an empty disk cannot follow that recursion. So the client
reports its tail as indices into the new list, and `OpenEpoch` stores them.

The permutation sorts 64-bit SHAKE-128 values. A Feistel network needs no memory, but is not uniform for tiny
lengths, and NumPy's shuffle may change between versions. The order takes 4 bytes a sample at the client.

## The chain carries attempts, not slots

A client's own slots are already in its requests. A link names the attempt that committed, so the client joins
its records with the chain, and a catch-up is a read from a file of fixed-size links with no replay of the sampler.

## The training state is one MessagePack tree

The first format was safetensors, with the nested structure in an extra tensor. Encoding 30 small tensors is on the
commit path of every window. With the tensors inline, and a finiteness check of one operation a tensor, `lan.toml`
at 1 x 1 went from 19.3, 19.2, 20.3 to 22.3, 22.8, 24.7 steps/s (alternating runs, d2ebe16 against 5812ebc). The
two changes were not measured apart. Exports are still safetensors.
