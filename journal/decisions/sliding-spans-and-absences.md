# P5 tests sliding spans and runs of absence

**Problem.** A leader that commits whole batches out of order, around stalled clients, leaves every one-step count intact, and nearly every count in
a longer span. On the reference, the disjoint spans accepted every such order. P4 rejects it if the ledger has the original draws, but not if the
draws are logged in the changed order.

## Options

| Option | Result |
| --- | --- |
| One statistic over all overlapping spans | Hölder's inequality makes it valid, but it averages the phases, so it is weaker than today's test where only one phase deviates |
| **Four phases of disjoint spans, with a union bound** | They share one pass over the rows |
| The variance ratio pooled over the clients | It reaches z = 6 at K = 16, but clients' counts are dependent, and I found no bound that holds for every pool |
| The longest run of absence alone | Log10 p of -13 at K = 64, and -1 for 20 clients at K = 16, corrected for the number of clients |
| **The sum of all runs' surprisals above each of six thresholds** | Below |

Runs count whole steps. The order within a step is not uniform when a returned client completes a window, and it does not affect training.

## Results

The smallest log10 p of any client, with the orders of [the study](../../experiments/batch_order), seed 1. The leader trains the oldest of the next K batches
that has no overdue client. A test rejects below about -10 on the reference, and -8 with 20 clients.

| Clients | K | Disjoint spans | Sliding spans | Runs of absence |
| --- | --- | --- | --- | --- |
| The reference | In order | -1.6 | -0.9 | -2.1 |
| | 16 | -1.6 | -0.9 | -2.2 |
| | 64 | -1.6 | -0.9 | **-38** |
| | 256 | -1.6 | -0.9 | **-137** |
| 20, of which four stall for 30% of the time | In order | 0 | 0 | 0 |
| | 16 | **-16** | **-16** | **-59** |
| | 16, in aligned blocks | 0 | -0.5 | -2.0 |
| | 64 | **-68** | **-67** | **-211** |

I expected sliding spans to reject the aligned blocks. They do so only for a stronger reordering, as in `tests/audit/test_statistics.py`. K = 16 on the reference also passes.

The family-wise level stays 1e-6, so each earlier test's threshold falls by up to 0.2 in log10. In 1,000 random correct runs, no family-wise bound was below 1.
