# A client with frozen layers kept the dataset of every recent epoch

Case `frozen_client_keeps_every_dataset`, found by an independent test of the client's memory.

**Symptom.** With a dataset of 60 MiB without ids, the client had 2.6 GiB after 40 epochs.

**Cause.** A dataset without ids is kept until its epoch has closed. Without forward requests, the client learned the current epoch only from `RowProgress`, once in 300 s.

**Fix.** Every inventory request already names the leader's current epoch. The client now closes all epochs before the one that precedes it, since the last opening may be uncommitted.

**Test.** tests/client/test_closed_epochs.py.

**Cost.** None.

**A lead.** The case failed once at 1cf064d2, on a busy host, with a growth of 16.6 datasets for a limit of 15. Five more runs gave 7.3 to 12.9, and five at 467c9783 gave 6.2 to 13.0. Why the growth varies was not traced.
