# A client with frozen layers kept the dataset of every recent epoch

Case `frozen_client_keeps_every_dataset`, found by an independent test of the client's memory.

**Symptom.** With a dataset of 60 MiB without ids, the client had 2.6 GiB after 40 epochs.

**Cause.** A dataset without ids is kept until its epoch has closed. Without forward requests, the client learned the current epoch only from `RowProgress`, once in 300 s.

**Fix.** Every inventory request already names the leader's current epoch. The client now closes all epochs before the one that precedes it, since the last opening may be uncommitted.

**Test.** tests/client/test_closed_epochs.py.

**Cost.** None.

## The heap also grew

The case then failed once in about ten runs, with a growth of 16.6 datasets for a limit of 15. Weak references showed exactly 4 live datasets in every epoch, but the process grew by 6 to 13 datasets in 40 epochs, and by 16 in 400.

**Cause.** `retain_freed_memory` puts every allocation into glibc's heap, which shrinks only at its end. An aligned allocation needs more than its size, so a new dataset often does not fit where a former one was.

**Fix.** During a dataset method, allocations of at least 32 MiB get their own mappings. The growth is then 4.0 and 3.9 datasets in two runs.

**Cost.** Page faults for those arrays in each load; not measured.

**Test.** `test_large_tensors_of_a_dataset_are_outside_the_retained_heap`.
