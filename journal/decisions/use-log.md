# A log of used samples for datasets without ids

**Problem.** After a restart, a client compared its length and 8 samples. A partial reordering then repeated and omitted samples:
in 15 of 24 seeded histories under 0.4.0, 16 of which reorder the data. With the log, none does, and the 8 others finish.

| Option | Result |
| --- | --- |
| A digest of the whole dataset in the ledger | Survives a state loss, but needs a full pass at each opening and restart, and refuses a corrected label. Not built. |
| Identify a sample by input and label | A corrected label among duplicate rows would count as a move. Not built. |
| Exempt `sample_ids = range(n)` | Row numbers as ids would lose all protection. They get the log instead, and `has_fixed_order` is the explicit exemption. |
| **Log each input's digest, and reload the earlier row when one recurs** | Chosen |

A new normalization changes every digest, so the log would see no repetition. After each load, the client therefore compares 16 used
rows. If most inputs have changed, all used rows must have kept their labels, and are logged again.

**Cost** of a forward request, in µs for each row, on a shared machine whose load varied between the versions:

| Version | Table, 64 rows a chunk | Table, 1 row | 5 ms a sample |
| --- | --- | --- | --- |
| 0.4.0 | 10 to 26 | 450 to 800 | 5,300 to 7,100 |
| Each row loaded again, alone | 240 | 1,300 | 14,400 |
| A second load of the whole chunk | 66 | 1,000 | 11,700 |
| The training batch itself, if it drew no random number; no in-place check of a `TensorDataset` | 42 to 71 | 1,400 to 1,700 | 7,500 to 8,500 |

The guess that 52 µs a row would not matter was wrong: a run on 124,000 rows with a slow `load_batch` no longer finished in 120 s. A run of 4.9 million
rows still exceeded 200 s with the last version, so a plain `TensorDataset` is now indexed with a whole chunk. An augmented dataset still loads each row again, alone.

**Not closed.** A sample that moves and changes at once, and a reordering together with the loss of the state directory. Content cannot decide those.

**Test.** tests/client/test_use_log.py.
