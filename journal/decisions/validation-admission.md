# Admit validation samples, instead of searching for moved ones

## The problem

0.4.0 accepted every validation sample unless ids, or 17 probed samples, proved a move. Eight README entries listed what that
missed, and more had no entry: a second run from `--initial-weights` after a renaming (82 of 101 validation samples were trained),
one oversampled row (which removed the ids, 20 of 20), and copies under other names (20 of 20).

`test_random_history_validates_no_trained_sample` draws seven epochs with moves, swaps, renamings, growth, restored data, outages,
replaced hosts, old backups and second runs. With 150 seeds for each kind of dataset:

| Datasets | 0.4.0 validates on a trained sample | 0.4.0 refuses first | Now | Untrained samples that are validated now |
| --- | --- | --- | --- | --- |
| Two `TensorDataset`s | 120 | 13 | 0 | 83% |
| Augmented `Subset`s of one base | 110 | 23 | 0 | 74% |
| The same with ids | 112 | 23 | 0 | 58% |
| Separate datasets with ids | 130 | 0 | 0 | 61% |

These histories are hostile: one change in eight renames every sample, which ends validation for a custom dataset with ids.

## The rule

A sample that moves into validation must leave the training data, whatever it is called afterwards. So a key that stays in
validation stays admitted, and a new key is admitted only if no training key has left. `client/split_history.py` has the exact form.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Identity | Digests of the Task's output alone | A prototype missed 138 of 138 overlaps under a training augmentation |
| | The index in a `Subset`'s base | Wrong: one inserted file shifts every index. The index only excludes an overlap, and the input is the key. |
| | Require ids always | Refuses two plain `TensorDataset`s |
| | Ids, else a common base, else all inputs, else skip everything | Chosen. `is_held_out` is the way on for separate sources, and the synthetic Task uses it. |
| Inputs without ids | Log digests when they are trained | Work and a file write in every window, and it cannot show that training has only grown. Not built. |
| | One pass at each inventory | Chosen: about 9 s for 440,000 table rows, against 1.5 s with ids. The time limit uses a median, so a suspended host does not trip it. |
| An absent key | Loses its admission, as in the prototype | One deleted training file and one later outage would lose the whole validation set |
| | Returns unless a training key has come and gone meanwhile | Chosen. It needs one generation number for each key. |
| After a deletion | No new key until the next run | Loses a validation file that arrives late |
| | Let pixels, or inputs, decide | Chosen, but not for another file format or a removed file's name: a conversion changes the pixels |
| State loss | One digest in the `Allocation` | One changed file loses the whole set. An `Allocation` also travels in every forward request. |
| | 64 bucket digests in `OpenEpoch` | Chosen: at most 555 bytes for each client and epoch. A changed file costs 1/64 of the set. |
| Second runs | Find the run that exported the weights | An export names no run, and users save the file again. So a run from initial weights inherits all earlier runs. |
| Early stopping | Compare as before | A harder remainder ends a run that still improves. The ranking restarts if most samples are incomparable. |

## Wrong guesses

- The first version trusted "the training keys equal the ledger's digest" after a state loss, and admitted every validation key. That
  readmitted a known copy, whose pixel digests were lost. The summary now omits that digest once a copy is known.
- Pixel digests at the dataset's own size miss everything if training decodes larger images for a random crop. Validation therefore
  decodes at the trained sizes too.
- Selecting a request's rows before loading them left a gap in which a `load_dataset` call could shuffle a shared base. Each chunk is now
  checked directly before it loads.

## What runs on real processes changed

| Observation | Options | Decision |
| --- | --- | --- |
| Separate augmented tables without ids trained to the end before any output but the client's log named the cause | Refuse the client; a field in the inventory, which a failover loses; a header in the committed summary | The header. A refusal would stop the unfinished runs of 0.4.0. |
| A table of 8 binary columns kept 21 of 200 validation rows, its rare ones, and `gpsl simulate` printed an accuracy of 0.05 without a remark | Admit equal rows, which admits a real overlap too; skip and warn; require ids | Require ids above 1% of repeated inputs |
| Row numbers as ids, which 0.4.0 documents, lost all 200 rows | Require other ids; compare the inputs | Compare the inputs, as without ids |
| Training on `ConcatDataset([training, validation])` kept the declaration, and validated on trained rows | Ignore the declaration; refuse it | Refuse it, since it is false |
| The declaration that fine-tuning needs also disabled the comparison of two `Subset`s of one base | | There it covers only the earlier runs |
| `export --best` compared results that early stopping separates | | Both start a new ranking |

Two leader kills, a wiped and a restored client disk, and a client kill changed neither the weights nor the final result of a run with copied images and shared patients.

The pass over a table whose validation method returns None stays: without it, a validation file that arrives late could never be admitted.

## Lost pixel digests

After a state loss or an upgrade, a client that could not decode all training images within `departure_timeout_s` only logged a warning, and
validated on copies. So it did, without the warning, under `is_held_out` and if its storage failed during that pass.

| Option | Result |
| --- | --- |
| Decode everything at once | 400,000 images at 88 ms take 10 core-hours, so the client times out. Not built. |
| Continue the pass in each evaluation | A short run ends before the pass does. Not built alone. |
| Skip validation for one epoch | Unsound: a departure or a drop leaves images of that epoch unloaded. Not built. |
| Store the keys whose digests are lost. Training and each evaluation's pass restore them, and images are skipped until the rest fits the timeout. | Chosen. It costs one synced record for each training chunk while keys are lost. |

A missing or unreadable original does not block validation, since one damaged file would end it for the run. Each evaluation retries it, at the
cost of one `load_dataset` call. If half of the training rows fail, that counts as an outage, and the images are skipped.

## Cost

CPU time for each synthetic client of the reference workload, in three alternating runs on a busy machine. Other changes of this release are included.

| | 0.4.0 | Now |
| --- | --- | --- |
| First inventory | 62, 55, 47 ms | 50, 41, 41 ms |
| Evaluation | 47, 34, 34 ms | 3.4, 2.4, 2.7 ms |

Each training chunk costs 0.5 µs more. The history of 400,000 samples takes 18 MB.

## What remains

`docs/tasks.md` lists the limits. One more is remote: if a departure moves an image to a later window after a client has loaded it, and
a checkpoint lies between the two, that evaluation already skips its copies.
