# The audit's time at 10,000 clients

## Problem

The audit of 300 million samples took 231 s. With 10,000 clients, a window of 128 steps has a record for about every fifth
sample, so there are 58 million. In a profile of generated data (10,000 clients, 10 million samples), about 60% of the time
was Python code that runs once for each record: framing, checksums, decoding and the list comprehensions of the checks.

## Changes

| Change | Gain by itself |
| --- | --- |
| A tighter framing loop, and records without garbage-collector tracking | 20.5 s to 15.7 s on one core, at 10 million samples. On 50 million, with the processes below, the total CPU time did not fall. |
| Up to 8 forked processes read and check the records | 15.7 s to 8.6 s there |
| The nine statistical tests run in threads | They took 11 of 38 s at 50 million samples. The gain was not separable from the machine's load. |

All together, on 10,000 clients and 50 million samples, alternating on a machine with a load of 20 to 46 on 32 cores:

| | Seconds | Memory of the largest process |
| --- | --- | --- |
| Before | 114, 121, 103 | 540 MiB |
| After | 53, 30, 35 | 805 MiB |

With 900 clients nothing was gained, since there are few records for each sample.

## 300 million samples

The real run has windows of 1,024 steps and only 10.7 million records, so the guess of 58 million was wrong, and reading them was not
the main cost. On its output, one run each at a load of 6:

| | Replay | Merging the clients' rows | Statistical tests | Total |
| --- | --- | --- | --- | --- |
| With the changes above | 11 s | 43 s | 56 s | 114 s |
| The tests in more threads, by groups of clients | 16 s | 41 s | 118 s | 182 s |
| Those groups in the forked processes (chosen) | 11 s | 43 s | 28 s | 87 s |

One test had 1.2 billion counts: 1,013 clients in each of 1.2 million steps. Its NumPy calls are short, so threads only queued for the
interpreter lock. The merge is three cache misses for each sample, since a client's rows are spread over the whole run. Replacing
`reduceat` by sums, and allocating the merged array after the fork, gained nothing.

A job had been 16 clients. With 100 clients and 150 million samples all jobs were then in flight at once, and the simulation peaked at
11 GiB. A job is now 250,000 rows.

## Not done

A columnar record format would remove the work for each record, but a client must sync each record before its reply, and
old records must stay readable. The main process still replays the ledger and merges each client's rows alone.
