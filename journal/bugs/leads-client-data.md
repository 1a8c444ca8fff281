# Leads in the clients, the data and validation

| Lead | Outcome |
| --- | --- |
| A shifted split without ids; an overlap under augmentation; in-place shuffles | [No exact check exists](../decisions/sample-identity-limits.md); the boundary step's rows are now probed |
| An unseeded `random.Random()` | [Fixed](module-generator-unseeded.md) |
| A free-text `findings` column wins | [Fixed](free-text-findings-win-over-labels.md) |
| Duplicate rows depend on their order | Did not reproduce: 210 combinations of cells, class and `blank_label` load alike in every order |
| A validation reply with too many rows | Fixed earlier, in `Evaluation._check_reply` |
| A transient validation error changes the seed | [Fixed earlier](stored-random-split-leaks.md) |
| One sample of another shape | [Fixed earlier](transposed-activations-accepted.md); `--check` uses the same `check_row` |
| A file over the decode timeout | [Fixed earlier](repeated-decode-timeout.md) |
| Swapped Rows and Columns | [Fixed for RLE](swapped-rle-dimensions.md). No bug without compression: the file is a valid image of the other shape, and is decoded as that. |
| A reordering without ids repeats samples | [Fixed earlier](boundary-step-repeats-sample.md) between epochs. A few rows that move during a restart [escape the probes](../decisions/sample-identity-limits.md). |
| A validation set vanishes before its first evaluation | [Fixed](validation-vanishes-before-first-evaluation.md) |
| `Ranking.records` grows | [Reduced](ranking-grows-with-validation-counts.md) to the former best results. The rest is no bug: each such record belongs to a kept checkpoint that may be the best, and the verdicts need it. |
| The simulation's checker mirrors `Ranking` | `check_verdict` now also states three promises without that rule. 300 random histories of `Ranking` pass them. |
| Very sparse labels escape the outlier check | [Fixed down to 3 nonzero labels among the probes](very-sparse-label-outlier-trains.md) |
| Sparse labels trip it | Not tried on processes. By the code, a hold needs a median above `max_input_ratio` times the median client's, as promised. |
| DICOM values beyond BitsStored | [Fixed](dicom-values-beyond-bits-stored.md). Signed values from 0 to 2^BitsStored - 1 are no bug: they validly encode negative values. |
| The order probes time a client out, and alias with the search | [Both fixed](order-probes-time-out-large-client.md) |
| The estimate of chance matches has no timeout | [Fixed](search-timeout-hides-full-shuffle.md) |
| The searches for tail and borrowed samples have no timeout | A search that stops early repeats samples, so it [counts as progress](slow-loads-without-session.md) instead. |
| A stored random split of 0.3.0 stays optimistic | [Open](upgrade-changes-stored-split.md). After k epochs of a 20% split, only 0.2^k of the samples are untrained, so no true validation set is left. Test: tests/client/test_former_split.py. |
| One or two nonzero labels in another unit | Open. They equal valid rare labels, which must not hold a client. Test: tests/client/test_sample_defects.py. |
| A `ConcatDataset` adds one order probe for each part | Fixed: 64 parts at most |
| 329 variants of labels files, clinic lists and workloads | No misread, and each refusal names its cause. The header `upload_mbit_per_s` was refused, and now works. |
| 188 variants of class columns, a findings column and a clinic list, after the check for stray quotes | No misread, and each refusal names its line or column. |

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
