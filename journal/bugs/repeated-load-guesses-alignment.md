# A changed labels file gave wrong targets, obsolete labels or dropped samples

Found by an independent test of [the previous fixes](repeated-load-mismatches-the-tasks-own-table.md).

| Case | Symptom |
| --- | --- |
| `compressed_table_shifts_task_targets` | Nearly all later images trained with their neighbour's target. |
| `corrected_labels_miss_uploaded_epochs`, `final_evaluation_uses_obsolete_labels` | Uploaded epochs and the final evaluation kept obsolete labels. |
| `withdrawn_file_fails_repeated_load`, `two_corrections_exclude_clinic_without_ids` | The client lost the rest of its epoch. |
| `correction_with_withdrawal_redraws_split`, `added_row_redraws_split_of_subclass`, `added_row_blocks_run_with_random_split` | A fifth of the healthy samples counted as unreadable. |

**Cause.** A repeated load got the epoch's former rows from `ImageDataset`, and the present ones from everything else that it read.
File suffixes, an audit hook, imported modules, the dataset's class and 18 probes had to tell whether those agreed. A wrong yes shifted targets, and a no hid the correction.
Loads for other purposes were installed unchecked. An open epoch with ids was also released, and then loaded from the present rows.

**Fix.** Every load reads the present file, so each dataset pairs its samples with their own targets. The guesses are deleted.
If a load has read other tables than the last one, `DatasetMatcher` compares its samples with the epoch's. Without ids, it starts the load of each row, and `ImageDataset` ends that load with its path.

- If no sample is missing, the epoch takes the new dataset. Without ids, a `Subset` restores the former rows.
- Otherwise it keeps its dataset, the Task's attributes are restored, and the new `labels` are copied by path. A row is copied only if a selected sample has the same labels, both in the file and after the Task's mapping, so no label bypasses a filter.
- If the load has changed a probed target of the kept dataset, as through a module variable, the epoch takes the new dataset even so. That can drop samples, or the rest of an epoch without ids. [A later fix](rejected-load-overwrites-shared-table.md) restores such variables.
- Open epochs with a labels file stay in memory. A correction always withdraws the stored validation rows that it may concern.

| Option | Result |
| --- | --- |
| Update `labels` in place, without a load | [Bypasses the Task's mapping](corrected-label-bypasses-task-mapping.md). |
| Only copy `labels` from a new load | Not built: it misses a wrapper that has copied them. |
| Read each sample from whichever dataset has it | Not built: the Task's attributes can belong to only one of them. |

**Failed attempt.** The first version looked for the tables in the wrong `DatasetSource` after a continuation, and so ignored corrections in an adopted epoch.

**Cost.** Up to 6 datasets in memory instead of 3, as without ids. They share one parse of a changed file. With 400,000 rows in a wrapper without ids, on one core of a shared machine, a load took 3 s, the match 5 s and the copy 3 s. A dataset with all ids needs neither.

**Open.** After a redrawn split, labels that the Task has copied wait for a later load. A restart, or a continuation with ids, still redraws a `random_split` of a file with other rows. Both have an `xfail` test.

**Tests.** tests/client/test_label_changes.py edits the file at random under 14 kinds of dataset, with and without stored rows, and checks every target. `GPSL_LABEL_SEEDS` sets the number of seeds.
Also tests/client/test_repeated_load.py and tests/client/test_validation_recheck.py.
