# The audit works in segments, and keeps its rows in temporary files

**Problem.** At one commit a step, the audit took 2.5 KiB a step before it read any record: 8.6 GiB after 3.5 million steps with B = 8.
With B = 256, its three arrays of 2 bytes a row would add 5.4 GB, and the largest clinic's 3.4 million decoded records about 3 GB in one worker.

## Options

| Option | Result |
| --- | --- |
| Memory-map the row arrays | Not built. Touched pages count as resident, and one client's rows touch every page. |
| One client after another, with its rows sorted on disk | Not built. One client can hold the whole pool, so it needs segments anyway. |
| One epoch at a time | Not built. An epoch is unbounded too, and the boundary step belongs to two. |
| **Segments of whole windows** | At most 16,384 windows, 16 million rows, and 500,000 expected rows of the largest client |

- The ledger is read once into a temporary file, because the replay needs the final roster, and the last run is known only at the end.
- Commits, links, and each row's client, position and label go to append-only arrays that keep 2 MiB in memory. A short run creates no file.
- The pass for the first segment reads all records, and indexes the blocks of 32 KiB that each later segment needs. Records in any order therefore
  give the same result. A run with several segments decodes most records twice.
- Repeats across segments are found with one bit for each sample of a client's current epoch. The message then names only the later step.
- A client whose records turn out to be incomplete has its earlier labels cleared, as if they had never been read.

## Measurements

One run each, on a machine with a load of about 30 on 32 cores. Memory is the sum of the proportional set sizes of all 9 processes.

| Input | Memory |
| --- | --- |
| A live ledger of 3,515,640 steps with B = 8, without records | 202 MiB in one process, against 8,795 MiB |
| `gpsl report` for 900 clients and 36,000 steps of B = 256, with 6 million records in 3 segments | 698 MiB; 196 MiB in the largest process |

The records of 900 clients for 3.5 million steps did not fit the disk, so that whole case was not run. They take 22.6 kB a step in the second run.
With wider integers, that extrapolates to 84 GB, or 75 GB now that a record has half of its weights digest. The ledger adds 3 GB, and the chains under 1 GB instead of 354 GB.
`omit_defaults` did not shorten the records.

Seconds of `gpsl audit` on a quiet machine of 32 cores, in three alternating runs on the output of `tests.audit.generate_run`:

| Input | 30b5bc1 | With segments and [the new tests](sliding-spans-and-absences.md) |
| --- | --- | --- |
| 16 clients, 196 steps | 0.50, 0.51, 0.49 | 0.52, 0.48, 0.48 |
| 900 clients, 5,000 exact steps | 5.0, 5.4, 6.0 | 2.0, 2.0, 2.0 |
| 900 clients, 30 million samples, windows of 256 steps | 7.9, 7.3, 7.6 | 8.1, 6.9, 7.5, with a quarter more CPU time |

The second row gains because its records now count toward the size from which processes share the work.

**What still grows.** 24 bytes for each window, the evaluations, the drops, and one pool of 8 bytes a client for each membership change.

**A wrong guess.** The first test of memory growth failed with 450 bytes a step. I blamed the cache of weights digests, but the chain check read whole files.

## Uploaded rows of a large client

With the row store, every segment read all upload records of its epoch, and built arrays as long as the client's sample list. That is quadratic in
the largest client. For 25.6 million samples at 3 clients, the audit took 144 CPU seconds. Now a segment without stored rows skips the upload
files, and the others keep only the records that overlap their ranks: 45 CPU seconds (one run each, on a loaded host).
Keeping freed memory in the heap, as the trainer does, gained nothing: the system time was that of forking for each of 31 small segments.
Forking only for a segment of 2 million rows or more gave 19 CPU seconds, and 16 s instead of 88 s.
