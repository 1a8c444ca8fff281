# Checking stored samples without a clock

**Problem.** A time budget limited the [comparison of stored samples](one-current-dataset.md). With 10 ms a sample, a dataset that halved one of 455
stored rows at each load trained for 3 epochs, and the audit passed. The same change in a fast dataset was refused.

| Option | Result |
| --- | --- |
| A budget in rows or bytes | Deterministic, but the same row escapes. Not built. |
| Hash the dataset's arrays | Refuses reused buffers and lazy caches, and misses globals. Not built. |
| Three loads: the batch, other draws, the batch | Misses a flip, because three flips equal one. Not built. |
| Compare 1 row in 64 if a repeated load reads a file (`/proc/thread-self/io`) | Built and removed: a stored label of one row escaped |
| **Compare every row** | Chosen: 2 loads, or 4 if the first drew a random number. `ImageDataset` reuses its pixels meanwhile, so its wrappers decode once. |

**An in-place normalization stays refused,** although 0.4.0 documented a tolerance for rounding. Under 0.4.0, one client restart changed such a run's weights.

**Row numbers.** Only consecutive trailing numbers counted, so `7_train` and every tenth row of a table had no use log. Now ids count
that differ only in the last two digits of any number, except file names.

**A cumulative shuffle without ids is refused.** One unreadable sample at an epoch's end makes the client repeat `load_dataset`, which shuffled a cached list again.
The run then waited for that client, where 0.4.0 finished. Restoring 0.4.0's `row_mapping.py` (120 lines) fixed that, and was removed again: a failover repeats the call
too, and changed the weights in both releases. A canonical order would need a pass over all samples. So the client repeats a call that may have shuffled, and refuses other rows.
That also replaced the search for a simulated client's tail.

**Costs,** on a busy machine:

| | 0.4.0 | Now |
| --- | --- | --- |
| CPU time of the Task of docs/tasks.md, with 150 clients, 9,000 samples and 2 epochs | 78, 84 s | 95, 108 s |
| Its largest process | 337 MiB | 340 MiB |
| A restart at the end of an epoch of 400,000 rows without ids | 0.3 s | 3.3 s, up to 300 MiB more, and a log of 11.6 MB |

**Tests.** tests/client/test_use_log.py and test_epoch_order.py.
