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

With 900 clients nothing was gained, since there are few records for each sample. The run of 300 million was not repeated.

## Not done

A columnar record format would remove the work for each record, but a client must sync each record before its reply, and
old records must stay readable. The main process still replays the ledger and merges each client's rows alone.
