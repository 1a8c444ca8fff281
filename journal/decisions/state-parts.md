# A state is an index and content-addressed parts

## Problem

In 0.6.0 a state was one blob. The training thread summed every tensor and encoded all of them into one MessagePack string. One thread then hashed it,
while another copied it into a new memory file. With 200 MB of frozen server parameters and 30 trainable ones, a follower wrote 153 MB a step, and the run made 0.55 steps/s against 29.8 without them.
A restore read, hashed and decoded the whole blob on one core, even on the leader that had just saved it.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which tensors changed | `memcmp` with the last state's copy. It is exact, and ends at the first byte for a changed tensor. That copy also serves a restore. | `_version` misses fused optimizers, BatchNorm and `.data`. A fast hash needs no copy, but reads every changed tensor twice, and adds a dependency. |
| Where parts end | A part with a changed slice is packed again, with its changed, unchanged and frozen slices apart. So the layout adapts to a rate of 0, constant buffers and unfreezing. | Fixed offsets resend a frozen layer for the sake of each adapter beside it. A blob for each tensor costs 600 files and fsyncs for ViT-B. |
| Who counts references | Each commit adds one to every part, without the content of unchanged ones, and releases the previous state's. A follower then acknowledges only a state that it has in full. | One reference for a run's distinct parts makes entries smaller by 96 bytes a part, but lets a follower acknowledge a state whose frozen parts it still lacks. |
| When memory is free again | A shared `flock` on the descriptor that leaves the trainer. The kernel drops it with the last descriptor, mapping or queued message. | Release messages would need a rule for every crash and every dropped proposal. |
| What a standby keeps | The verified parts, read on one core between other requests | A complete `Restore` after each commit would run the Task's builders and `load_state_dict` on followers, with their side effects. |

The layout depends on the earlier commits, so two runs with equal weights may have different state digests. A tree of up to 1 MiB stays in the index: the synthetic Task's state is still one blob.

## Measurements

`python benchmarks/state_commit.py`: ViT-B's shapes with AdamW, on a 32-core AMD EPYC virtual machine with a load of 35 to 38 from other jobs. Medians of five commits in one run, in milliseconds.

| | 1,020 MB: 0.6.0 | Now | 340 MB: 0.6.0 | Now |
| --- | --- | --- | --- | --- |
| The training thread's pause | 833 | 173 | 103 | 106 |
| Its limit: memcpy on 8 threads | 35 | 56 | 60 | 30 |
| From the last step to a hashed state | 1,633 | 348 | 388 | 198 |
| Its limit: the memcpy, and SHA-256 on 8 threads | 161 | 206 | 176 | 99 |
| A restore on the leader | 1,731 | 417 | 808 | 145 |
| On a follower, from the page cache | 1,552 | 1,236 | 857 | 390 |
| On a standby | | 456 | | 171 |

| Other measurement | 0.6.0 | Now |
| --- | --- | --- |
| Three replicas, 200 MB frozen: a follower's bytes a step; steps/s | 153 MB; 0.55 (on another host) | 15 kB; 24 |
| The trainer's CPU time for an exact step of the synthetic Task, the least of 1,000, in three alternated runs | 3.4, 3.8, 3.9 ms | 3.4, 3.7, 3.7 ms |
| A single replica's memory after the Task's check, with 800 MB frozen | 10.0 GB (on another host) | 1.9 GB |
| The trainer's peak during that check, with 378 MiB frozen, in copies of the model | 9.3 | 5.2 |
| The peak memory of an export from 1 GB of state, above the imports | 2,885 MiB | 1,282 MiB |
| Synchronizations and transfers of a commit on the emulated device: ResNet-18; DenseNet-121 | 593; 3,163 | 25; 17 (another cut, and stale windows) |

Each change by itself, with 1 GB:

- The parallel copy into reused memory and the parallel hash took the hashed state from 1,025 to 254 ms, and the pause from 266 to 154 ms (at a load of 16).
- The copy alone takes 36 ms at best, and a median of 88 ms at a load of 30. The rest of the pause is the finiteness check, and about 25 ms of Python.
- Summing on 8 threads with NumPy takes 44 to 54 ms for the finiteness check, which reads 1 GB.
- Decoding on 8 threads took that part of a restore from 500 to 116 ms. It is mostly page faults.

## Failures and wrong guesses

- `Tensor.sum` in the pool's threads took 148 ms, longer than on one thread. The likely cause is that each calling thread starts an OpenMP team of its own.
- The first design dropped an absent tree's slices only when that tree was small. The paired client weights are absent from some states, so a later state would have named a released part. Whether a part has content now follows from the previous finished state alone.
- A standby held four generations of parts instead of two. `find_blob` kept its caught errors in a list, and their tracebacks kept every caller's variables until the next garbage collection.
- One message for each descriptor fills the socket at about 270, before the frame that makes the receiver read them is sent. A frame's descriptors now travel together.
- Freeing the check's copies earlier returned its memory, but left its peak unchanged. That fell only when its states shared their parts.
- The memory after the Task's check was not only freed heap. The models are garbage cycles, and `gc.freeze` had made the first one permanent.
- The finiteness check and the copy read the state twice. One pass would save about a quarter of the pause, but it would put the Task's rules into the codec.
