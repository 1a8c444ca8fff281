# A running client ignored its changed labels file

Case `changed_labels_file_is_ignored`, found by an independent test of the clinics' data.

**Symptom.** A removed row trained, and all 160 later labels were those from before their correction.

**Cause.** `ImageDataset` read the file only in its constructor.

**Fix.** Between requests, and at most once a second, the client lets its datasets look at the file. A dataset keeps its indices, and treats a removed row as a missing image.
A missing or invalid file changes nothing. For a corrected label, the client [calls `load_dataset` again](corrected-label-bypasses-task-mapping.md).

| Option | Result |
| --- | --- |
| Call `load_dataset` on the whole new file | Alone, it misses a wrapper without ids and a cached dataset, and a `random_split` of the changed file would lose other samples of the epoch. It is used for corrections, [with a match by path](repeated-load-guesses-alignment.md). |
| Look at the file in each `__getitem__` | Not built: a change between two loads of one chunk looks like an in-place augmentation, whose refusal is final. |

**Failed attempt.** The first version followed every change that kept one of the rows. An existing test writes overlapping tables to one path, and lost 8 of 17 samples.
The audit hook for a Task's data files now tells the process's own writes, which a dataset does not follow. The writes of a Task's child process still look like the clinic's.

**Cost.** Not measured. One `stat` a second, and one parse of the file for each open dataset and change.

**Test.** tests/data/test_labels_file.py, and tests/client/test_waiting_samples.py with a wrapper and with modified labels.
