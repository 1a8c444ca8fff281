# Manifests: every sample is loaded by its id

## Problem

In 0.6.0 an index named a sample, and six mechanisms guessed whether it still did: use logs, order proofs, content probes, snapshots of the
Task's variables, the matching of two datasets, and searches for moved samples. They were 4,865 lines with 90 recorded bugs, and
[no exact check exists](sample-identity-limits.md). Each open epoch kept a dataset object, so a database that opens only once stalled the run.

## Decision

An epoch commits a manifest, and one function, `match_samples`, locates its samples in whatever the Task returns later.
A client holds one training dataset, and calls `load_dataset` again for any other epoch.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What the ledger holds | The digest of the ids or of the count, as before. The field `content_probes` has two salted hashes of the manifest. | A new digest for content ids: the audit and the paused runs would need a second rule. |
| A client without its state and with a new key | The second hash, whose salt is the first sample's input | The count, 8 probes and a check byte accepted a replaced id. An unsalted hash would confirm a guessed list. |
| The next epoch's content ids | Hash random rows for 0.5 s. Without a difference, keep the former ids and hash the appended rows. Every load is verified anyway. | A complete pass stops training for as long as it takes. A pass in another process needs a second dataset object, doubles the loads, and is an epoch old when it is used. |
| A corrected input without an id | It keeps its index if no sample has moved and the corrected ones keep their labels. | Treating it as withdrawn: a clinic that corrects its units after `max_input_ratio` would lose its whole epoch. |
| Inputs that depend on the epoch | They train. A tail sample without a match keeps its index. With a random order too, the new epoch is loaded from the former random state. | A refusal, which would break the documented `set_epoch`. |
| Parts with equal declared ids | Content ids | A refusal breaks valid programs, and the part's position repeats samples after a reordering. |
| A split that an added row redraws | The moved samples are withdrawn, on record, with a warning that names `split_dataset`. | Loading them from below the `Subset` ignores a filter by label or by consent. Hiding the added row from the load misaligns a Task that reads the file itself. Keeping the former dataset needs the snapshots. |

The last row is a loss against 0.6.0, which kept such an epoch until the client restarted.

## Measurements

CPU seconds of one client with 400,000 samples, on a loaded host, one run each, for 0.6.0 and for this design. A switch returns to an earlier open epoch.

| Ids | First inventory | Next inventory | Switch |
| --- | --: | --: | --: |
| `has_fixed_order` | 0.30 → 0.15 | 0.08 → 0.05 | 0.01 → 0.01 |
| Declared | 1.31 → 1.20 | 1.07 → 1.04 | 0.39 → 0.17 |
| Declared, in two parts | 3.27 → 1.97 | 4.26 → 1.95 | 2.77 → 0.69 |
| Content, a `TensorDataset` | 27.6 → 1.01 | 28.5 → 0.66 | 0.01 → 0.03 |

- A dataset without ids of 20,000 samples at 0.5 ms each, on real processes: 0.6.0 hashed for up to 30 s at each epoch's end. The longest commit gap in 3 epochs is now 1.7 s. With `has_fixed_order` it was 3.6 s
  on the same loaded host, and an earlier run under more load had 7.0 s. The first commit comes 12 s later than with `has_fixed_order`, which is the pass.
- With 50 small images and 3 epochs, the inventories loaded 272 images, and now load 83: 77 in the first epoch and 3 in each later one. The scale is measured again only if its probes' versions change.
  `SampleLoader`'s own probes are not counted.
- py-lmdb 3.1.0 refuses a second `open` of one path. A Task that opens one database in both dataset methods, with augmentation and without ids, trains 3 epochs and is validated.

## Not done

Validation still has its own keys and its history of admissions. Its rule is stricter than "held-out records minus trained ids": it also skips new samples after a training
sample has gone, which is all that catches a renamed one. Content keys for `ConcatDataset` parts with equal ids would stop the leak after an inserted part, but the change
from one part to two would then skip every sample. Groups and declared versions are read from the dataset when validation or a recheck needs them, and are not yet columns of `Manifest`.

## Changed tests

| Tests | Change |
| --- | --- |
| Snapshots, use logs, proofs, content probes, row numbers as ids, the split rules of 0.5.0 | Deleted with their mechanisms |
| Reordered or grown data without ids, which made the client depart | Each position must now keep its sample. |
| Data without ids that has shrunk | The missing samples are a burst, and the drop guard holds the run. |
| A redrawn `random_split` keeps its epoch | Exactly the moved samples are withdrawn, and no other gets a wrong target. The other cases use `split_dataset`. |
| A new key without state accepts rounded inputs | It needs the first input's exact bits. Three expected failures, in which it accepted other data, now pass. |
| A row that changes between a restart and the resumed pass is hashed again | Only within one process. Otherwise its load finds the change, and it is withdrawn. |
| A preloaded tail is checked without a load | That check loads the former epoch again. |
| Moved parts with equal ids and private generators | Deleted: a generator's seed depends on its part's position, so those samples are withdrawn. |

Of the earlier releases' reproductions of sample, row, validation and sampling bugs, manifests retire none. `deleted_records_prevent_return` and `successor_guard_holds` set
`deferral_timeout_s`, which is gone, and the two about deferral were not run. Two more need another expectation for other changes:
`replaced_host_loses_sample_list` gets exit code 3 from the lookup, because records are lost, and `failover_leaves_third_copy_of_rows` waits for one particular successor, which was not elected.

## Failures and wrong guesses

- A weak reference to the released dataset was to show whether a garbage collection is needed. It missed a cycle below a wrapper. A collection before
  every load is too slow for the changes between open epochs, so a failed call is now repeated once after one.
- The first version assumed that a dataset object keeps its length. One that grew in place was hashed completely at every inventory.
- Reloading only the training dataset after a correction left a stored validation split with its former labels.
- A sample that differed in every load would have caused one pass after another. A second difference after a pass is now an error.
- An older reproduction showed that a paused client no longer applied a renamed `labels.csv` to its next request. Its 2 s wait had begun only with that request.
- A pass was first kept only in memory, since it is bounded. A client with shorter shifts then never reported, so it now saves its progress, which the next attempt treats like an earlier epoch's ids.
- With equal labels, a reshuffled dataset whose inputs depend on the epoch looked like corrections in place, so a boundary step repeated samples. That check now compares the inputs themselves.
