# A table in a file shifted rare targets, and a caching wrapper missed corrections

Found by an independent test of [the snapshot](rejected-load-overwrites-shared-table.md).

| Case | Symptom | Cause |
| --- | --- | --- |
| `table_file_shifts_rare_targets` | After an added row, 4 of 300 samples trained with their neighbour's target. | No snapshot restores a file, and 18 evenly spaced probes had only negative targets. Without ids or a correction, the epoch kept its dataset unless a probe had changed. |
| `caching_wrapper_misses_corrections` | No correction arrived if the export also added a row. | A cached row loads no image, so the match had no path for it. |

**Fix.**

- Every load that has read other tables is matched. Unless a split is redrawn, the epoch takes the new dataset, which agrees with whatever the load has overwritten.
- If a row loads no image, `infer_sources` follows the dataset's layers. The inputs of 256 further rows must confirm the result.
- A kept dataset is also probed at up to 64 rows whose labels differ from an adjacent image's, because only those show a shift. A changed target of an uncorrected row makes the epoch take the new dataset.

**Regression,** found by an independent test as `reverted_correction_ends_healthy_epoch`. With a table that is indexed by path, a client lost its epoch when a correction was reverted: the probe had the corrected target, and the row looked uncorrected. Corrected rows are no longer probed. `test_reverted_correction_of_a_table_that_is_indexed_by_path_keeps_the_epoch` shows it. A correction of one of the 18 evenly spaced probes still counts as a shift.

**Regression,** found by an independent test as `added_row_reseeds_augmentation_of_open_epoch`. After an added row, a client without ids refused its own epoch if its dataset augmented with a private generator. The aligning `Subset` changed the generator's path, and so its seed. The aligned loader now uses the paths of the Task's dataset. `test_added_row_keeps_the_seeds_of_private_generators` shows it.

| Option | Result |
| --- | --- |
| Hash the files and objects that a load overwrites | Not built: a log, or a table that is indexed by path, would cost a healthy client its epoch. |
| Compare the kept targets with the new dataset's | Not built: they differ legitimately if the Task has copied a table that was corrected. |
| Hash every target before a load | Not built: it decodes every image. |

**Cost.** A dataset with its own `__getitem__` and a labels file loads up to 64 more samples after each load, within 1% of `departure_timeout_s` (at least 0.6 s, and 20 samples). Selecting them took 0.1 s for 400,000 rows, and 0.7 s in 10,000 parts, on one core of a shared machine. Without ids, an added row now costs a match for each open epoch.

**Open.** Each has a README line and an `xfail` test.

- After a redrawn split, a detected shift drops the missing samples. Without ids, the client departs for the epoch, or the drop guard holds the run.
- After a redrawn split, a shift of rare targets from another source than `labels.csv` is not detected. Neither is one that lies between the probes, or behind a wrapper that selects rows itself.
- A cache that hides the order of its rows still misses corrections beside an added row.

**Tests.** `test_table_in_a_file_shifts_no_rare_target` and the `test_caching_wrapper_*` tests in tests/client/test_label_changes.py.
