# Comparing two runs on the clinics' data

## Problem

An operator wants to know what a frozen half or a stale schedule costs, and cannot pool the data for `gpsl tune`. The ledger had each run's
pooled and per-client metrics. Their difference is biased if a clinic was absent in one run or its data has grown, and it has no interval.

## What to keep

| Option | New data | Why not, or why |
| --- | --- | --- |
| Resample the clinics' recorded metrics | None | A pooled AUROC is no mean of theirs. Equal counts do not mean equal samples. The smallest tenth of 10 clinics is one value. |
| Keep the metrics of 32 random groups | 32 values for each metric | One added image changes its group, so no group is common after a day of 900 growing clinics. |
| Evaluate both models again, as one job | None | Each clinic would run two Tasks at once, and approve and be online again for every comparison. |
| Keep each sample's loss | 12 bytes a sample | No AUROC follows from it, and `compute_loss` returns only a batch's mean. |
| **Keep each sample's key, outputs and labels** | 120 bytes a sample for 14 classes | Chosen. It alone gives the exact intersection for any metric of the Task. |

The cost is privacy: labels and scores now rest on the replicas' disks, unencrypted, as the model states do. The row store's key was no option, since it
dies with a restart of all replicas. The limits are:

- Only the evaluation of a run's newest step is kept, and `gpsl run delete` removes it.
- The key is a hash under the clinic's private key. The coordinator could already link a sample across runs by its position and label.
- A clinic with `allows_row_storage = false` sends no key, and the trainer stores only clients with keys. So the clinic needs no word from the coordinator.
- A sample has at most 1,024 values, because the output of an autoencoder is the image.

Without ids, the key covers the input and the label. The dataset index would also pair two Tasks with different transforms, but pairs wrong samples silently after an insertion.
Hashing each row through `tree_map` took 56 µs a sample of 14 features, in every evaluation. Slicing the batch's bytes takes 5 µs.

## Who computes

The leader's trainer holds one Task. The operator's host runs each run's Task in a process of its own, as `gpsl export` does. A loss may read trained
state, which the blob lacks. So a metric is reported only if the stored outputs reproduce its recorded value.

## The interval

A bootstrap needs about 1,000 calls of `compute_metrics`, and the delete-a-group jackknife 33. One call on 3 million samples of 14 classes took 17 CPU-seconds
on a loaded machine, so that comparison takes about 10 minutes. The metrics of each group alone would cost one call in all, but a count, such as that of false
positives, would then get a far too narrow interval, and nothing tells a count from a mean.

The coverage of the 95% interval in 2,000 trials, or 1,000 for 5,000 samples, with the two correlated classifiers of `tests/planning/test_comparison_intervals.py`:

| Samples | Accuracy | AUROC | Loss | Accuracy without the added variance |
| --- | --- | --- | --- | --- |
| 15 | 0.998 | 0.998 | 0.953 | 0.854 |
| 30 | 0.982 | 0.992 | 0.952 | 0.915 |
| 100 | 0.963 | 0.975 | 0.954 | 0.958 |
| 500 | 0.949 | 0.946 | 0.949 | 0.947 |
| 5,000 | 0.952 | 0.967 | 0.961 | |
| 100 patients with 5 equal images | 0.947 | 0.961 | 0.956 | |
| The same, with groups that ignore patients | 0.636 | 0.641 | 0.627 | |

Two models often agree on all samples of a small clinic, and the plain jackknife then claims a difference of exactly 0. For `accuracy` and `auroc_*`, the variance
therefore gets 1/n² more. A Task's own metric has no known scale, and gets nothing. The last row is why a client derives a sample's group from its patient.

The interval treats the clinics as fixed, and the two trained models too. It says nothing about another seed, and the output states that.
In a trial on real processes, two runs of 16 steps that differed only in their seed had an AUROC difference of -0.0086, with an interval of -0.0092 to -0.0081
on 300,000 samples. That comparison took 65 s on a loaded machine, and each run kept 34 MB on every replica.
