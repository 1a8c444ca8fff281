# The row store

## Problem

A uniform batch needs each client's rows in their turn, and the open windows held all the lead there was. The targets were
20,000 rows/s of 26 kB, and 400,000 rows/s of 130 bytes from up to 3,000 clients.

## Options

Only the chosen options were built. The others were rejected on estimates.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Unit | Blocks of 8 KiB at fixed offsets of a sparse file. Only the client knows its chunks. | The client's chunks: 900 of 16 ResNet rows take 5.7 GB, and their index grows with the store. |
| Owner | The gateways, with one disk thread each | One store process: about 1.9 cores at 520 MB/s under one GIL, and one more copy of each row. |
| Keys | One random key for each file and replica | A shared key: it needs a protocol. It would let a restarted replica keep its copy. |
| Unreadable samples | Stored as marks, and dropped when a window is filled | Dropping at the upload: a later epoch has no positions yet, and a copy could precede the drop's commit. |
| Order | Drawn slots for 262,144 rows, proportions beyond | Drawing slots as far as the store reaches |

Single operations on a loaded machine: AES-GCM took 1.2 µs for 136 bytes, 2.9 µs for 8 KiB and 5.7 µs for 26 kB. Opening a file took 4.3 µs,
so no descriptor is cached. Punching a hole took 12 µs. One thread's writes to new pages reached only 190 to 240 MB/s, on the disk and in memory.

## Results

Both are single runs on a loaded machine, without a baseline, and were not profiled.

- `availability.toml` with a store of 6 GB, before the copy existed: 146 s, audit passed, longest commit gap 7.0 s. [Its stalls never began](../bugs/frozen-runs-had-no-stalls.md). The leader had
  1,133 to 1,153 MiB in each quarter.
- `xray_prefetch.toml`: about 52 steps/s when it was stopped at step 1,904 of 3,000, so without an audit.

## Failures

- A window that a change of rows had closed still counted as needing its unreadable sample, which was then dropped twice.
- The 30 s without disk writes after a damaged block carried over into the next run.
- A client that fell silent just after a request could depart for `no_progress`, which barred its return. Contact is reported up to a heartbeat interval late.
