# Checking stored samples without a clock

**Problem.** A time budget limited the [comparison of stored samples](one-current-dataset.md). With 10 ms a sample, a dataset that halved one of 455
stored rows at each load trained for 3 epochs, and the audit passed. The same change in a fast dataset was refused.

| Option | Result |
| --- | --- |
| A budget in rows or bytes | Deterministic, but the same row escapes. Not built. |
| Hash the dataset's arrays | Refuses reused buffers and lazy caches, and misses globals. Not built. |
| Three loads: the batch, other draws, the batch | Misses a flip, because three flips equal one. Not built. |
| Compare every row of every dataset | Quadruples the decoding of a wrapper around `ImageDataset`, outside its prefetch. Not built. |
| **Compare every row, unless a repeated load reads a file** | Chosen: 2 loads, or 4 if the first drew a random number |

The thread's `rchar` counter covers C libraries and the decoder's socket, which an audit hook would miss. A lazy cache reads no file at its second load,
so all its rows are compared. Without the counter, all rows are compared. A dataset that reads files may still store labels, so 1 row in 64 is compared.

**An in-place normalization stays refused,** although 0.4.0 documented a tolerance for rounding. Under 0.4.0, one client restart changed such a run's weights.

**Row numbers.** Only consecutive trailing numbers counted, so `7_train` and every tenth row of a table had no use log. Now ids count
that differ only in the last two digits of any number, except file names.

**Deleting `row_mapping.py` was wrong.** One unreadable sample at an epoch's end makes the client repeat `load_dataset`, which shuffled a cached list again.
The run then waited for that client, where 0.4.0 finished. The mapping is back, and applies only after a repeated call. A search by content would
decode the whole dataset twice. Leaving its verification to the use log failed: a list of labels alone gives a wrong mapping that resembles a new normalization.

**Costs,** on a busy machine:

| | 0.4.0 | Now |
| --- | --- | --- |
| CPU time of the Task of docs/tasks.md, with 150 clients, 9,000 samples and 2 epochs | 78, 84 s | 95, 108 s |
| Its largest process | 337 MiB | 340 MiB |
| A restart at the end of an epoch of 400,000 rows without ids | 0.3 s | 3.3 s, up to 300 MiB more, and a log of 11.6 MB |

**Tests.** tests/client/test_use_log.py and test_epoch_order.py.
