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

## Failures and wrong guesses

- A weak reference to the released dataset was to show whether a garbage collection is needed. It missed a cycle below a wrapper. A collection before
  every load is too slow for the changes between open epochs, so a failed call is now repeated once after one.
- The first version assumed that a dataset object keeps its length. One that grew in place was hashed completely at every inventory.
- Reloading only the training dataset after a correction left a stored validation split with its former labels.
