# Sampling statistics for the audit

## Problem

P5 needs a test of the mean and the variance of counts per client, size decile and class. It must reject rounded quotas
and redraws around stalls, and must practically never fail a correct run (10⁻⁶ for about 5,000 tests at 900 clients).
That puts each test at about 2·10⁻¹⁰, for counts that are often 0 or 1, pools of three samples and runs of one step.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| z-scores and chi-square | A normal approximation says nothing about a tail of 10⁻¹⁰ for sparse counts. Minimum-count rules would exempt the small clients, which are the point of the test. |
| Monte Carlo null distribution | Cannot resolve that tail. |
| Randomized probability integral transform | Exact, but needs a hypergeometric CDF for each of 105 million cells in the reference epoch, and the verdict would depend on auxiliary randomness. |
| Martingale bounds (`audit/span_statistics.py`) | Chosen. Valid for any pool and any stopping step, and needs only the mean and variance of a cell. |

For the lower tail of the variance, the first design was a sub-Gaussian bound on the squared deviation. By
calculation it gives about 0.14 nats of evidence for each perfectly rounded cell. Weighting the square by 1/(1 + 3v)
bounds its second moment by its mean, which gives a Poisson-type bound and up to 0.33 nats. A rejection needs 23 to 27.

## Decisions that keep correct runs from failing

- **Unreadable samples.** Removing them from the pool is wrong in an unfinished run: the pool still holds those that
  nobody has found, so a client with many corrupt files would look under-sampled. Their slots count instead.
- **Classes.** The labels of dropped and unused samples are unknown, so the test conditions on the used samples of each
  stratum. Clients are tested against the registered pool, because conditioning would hide a client that is never drawn.
- **Partial records.** All labels of a client with incomplete records are left out. Labels from only the later part of a
  run would look like drift.
- **Timeouts look ahead.** A client times out because the next window needs it, so each departure censors one of its
  slots. The bounds don't model that. The calibration makes such changes after up to 30% of windows.

## Measurements

Correct runs: 6,000 random ones, smallest family-wise p-value 0.55, and 5 below 1. The bounds are conservative.
A first calibration did not cover label vectors: an unsigned underflow in the generator turned -1 into 2³² - 1, and the
audit skipped those labels. A test of the masked counts found it, and the calibration was repeated.

Biased samplers, one seed each, as log10 of the family-wise p-value (rejected below -6). "Stalled" is the fraction of
time for the smallest 20% of clients, in stalls of 32 steps; the others stall 1% of the time.

| Clients | Samples | B | Rounded | Stalled 5% | 10% | 30% | 50% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 6,400 | 64 | -8.6 | | -11.8 | -33 | -33 |
| 100 | 50,000 | 64 | -171 | | 2.5 | -9.6 | -36 |
| 100 | 300,000 | 256 | -219 | | -2.2 | -75 | -241 |
| 900 | 1 million | 256 | -11,176 | | -4.5 | -196 | -813 |
| 900 | 30 million | 256 | | -79 | | | |

With one-step stalls, the 30% column is -3.5, -5.7, -77 and -157.

## Cost

The reference epoch takes 11 to 17 s on one core of a loaded machine. In a 16 s profile, parsing 789,000 records took
4 s, the span statistics 3 s and the random accesses by row 2 s. A process pool was planned and not built: the target is
30 s, and the checks of forks and of doubly filled slots share state between clients.
At 10,000 clients and 300 million samples (58 million records, 21 GB of files), one run took 586 s and 2.9 GiB. A pool
would pay there.
