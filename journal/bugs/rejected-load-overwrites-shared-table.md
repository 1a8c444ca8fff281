# A rejected load overwrote the Task's table, and corrections missed a kept dataset

Found by an independent test of [the rewrite](repeated-load-guesses-alignment.md). The first five cases were its regressions.

| Case | Symptom | Cause |
| --- | --- | --- |
| `shared_table_shifts_rare_targets` | Positive labels trained on the neighbouring images. | The load overwrote a dict, and 17 probes missed the shift. |
| `shared_table_blocks_run_after_correction` | A healthy client lost its epoch. | The probes saw it, so the rejected dataset was installed. |
| `correction_redraws_validation_split_in_dict` | 7 of 40 samples were validated. | Only direct attributes of the Task were restored. |
| `redrawn_split_keeps_obsolete_multi_label_vectors` | Over half of the validation labels stayed obsolete. | A copied row needed a selected sample with its whole vector. |
| `two_image_datasets_miss_corrections` | No correction arrived. | Labels were copied only from a single dataset. |
| `removal_of_added_row_rejects_corrections` | Later corrections bypassed the Task. | The epoch's first table never had the removed row. |
| `continuation_validates_obsolete_labels` | Evaluations kept obsolete labels. | Only the former instance of the Task repeated its load. |

**Fix.** A load that opens a labels file starts a `TaskSnapshot`, which is an undo log. Each later call of a dataset method first copies the attributes, module variables, closures, dicts, lists and small arrays that the Task's code can reach, and the log keeps the copies that the call has changed. An epoch that keeps its dataset restores the entries that later loads have changed, for all rows. That also holds without ids after only an added row, and after the validation load of a continuation.

Labels are accepted column by column, and copied from several datasets if those agree. An accepted correction in an adopted epoch makes validation load again. The warning counts the copied rows.

| Option | Result |
| --- | --- |
| Record each row's target before a load, with a blank image | Not built: a caching wrapper would keep the blank image, and its transforms would run on every row. |
| Probe more rows | Not built: detection alone costs the epoch. |

**Cost.** Two passes over the Task's variables for each such load, and one for each validation load. Each open epoch keeps the changed containers: 8 bytes for each list item, and the entries that they had. The time was not measured.

**Regressions of the snapshot,** found by an independent test, and tested in tests/client/test_task_snapshot.py:

| Case | Symptom | Fix |
| --- | --- | --- |
| `snapshot_makes_task_tensor_unresizable` | A client crashed, because `Tensor.numpy` had fixed the size of a tensor that the Task used with `out=`. | The snapshot clones it. |
| `snapshot_acts_with_constant_labels` | A load that opened one table twice looked like a change. | Equal digests count once. |
| `snapshot_restores_closed_file` | A closed file was restored, so no sample was readable. | The restoration is undone if the last load's variables make more probes readable. Only the probes then guard a shared table. |
| `snapshot_restores_closed_file_of_one_part` | One readable probe kept the restoration, and the run stalled. | The sets of readable probes are compared. |
| `snapshot_makes_task_array_unresizable`, `closed_mmap_stalls_run_with_constant_labels` | `ndarray.resize` and `mmap.close` count the snapshot's reference, and the run stalls, or for `load_validation_dataset` the evaluations fail. Both work in 0.5.0. | Open. The attempts are below. |
| `snapshot_retains_evicted_cache_entries` | 80 images of a cache of 20 were alive. | The snapshot became an undo log. It had held a copy of every container. |
| `repeated_load_keeps_stale_table` | Samples trained with their neighbour's target: the call after a failed `resize` found a half-updated cache. | After that error, every later call of that method of the Task's class fails with the cause, until the client restarts. Removing the immediate retry was not enough: with the client's ordinary retry, 191 of 360 targets were wrong. |
| `restored_offsets_index_new_file` | Targets shifted. An earlier fix skipped a closed file, but restored its offsets. | A snapshot is restored whole, or not at all. |
| `resize_of_task_attribute_stalls_run` | `resize` fails for an attribute of the Task, as in 0.5.0: the check for replaced attributes refers to it. | Open. |
| `restored_array_loses_cached_samples`, `constant_array_displaces_table_from_snapshot` | Wrong targets and a stall, from keeping arrays by value. | That mechanism is removed. |

**Failed attempts to allow `resize` and `mmap.close`.**

| Attempt | Result |
| --- | --- |
| Discard the snapshots, and repeat the failed load (12989f6e) | Undone: the second call found a half-updated cache, and targets shifted silently. |
| Keep an array by value if `sys.getrefcount` shows one variable (dfaf62fa) | Undone: each restoration lost what `__getitem__` had cached in the array since, while the set of cached rows stayed, so evaluations got zeros. Constant arrays also used up the 8 MiB before a table that the load overwrote. |
| A weak reference | Not built: `resize` refuses that too. |
| Copy nothing while no labels file has changed | Not built, since it is not exact: the file can change between the check and the load's read, and a load can open another file. Copying only once the load opens a changed file is too late, because it may have overwritten its table by then. |

**Open.** Each has a README line.

- A table in a file, in a library's object that is changed in place, or in a larger array that is overwritten, is not restored. Above 16 simulated clients, only attributes are. [Only probes guard these](table-in-a-file-shifts-rare-targets.md).
- A reference blocks `resize` of an array, and `close` of an `mmap` with a view, even with constant labels. Without it, a replaced table would not be restored, and targets could shift unnoticed. Two `xfail` tests show it. A Task that catches the error itself is not stopped.
- A closed file that no probe reads is restored, so the samples that read it are unreadable. It has an `xfail` test.
- After a continuation, a rejected correction does not reach the stored validation split. It has an `xfail` test.

**Tests.** tests/client/test_label_changes.py and tests/client/test_repeated_load.py.

**Two open regressions of the guard.** An independent test found `transient_buffer_error_stalls_run` and `validation_resize_stalls_training`. Both Tasks trained at 853a9a61 and in 0.5.0, and now stall with an error.
The first has the `xfail` `test_buffer_error_of_a_task_without_arrays_is_retried`. The second is the failing `resize` above, since the undo log must also see `load_validation_dataset`.

**Failed attempt (45f0de99, undone).** It blocked only the method that had failed, and counted a `BufferError` only beside a copied NumPy view. Another independent test then trained 99 of 224 wrong targets with a view above 8 MiB,
and 82 of 184 with a cache that both methods share. 853a9a61 trains those wrong targets too, so the guard stays. `test_buffer_error_blocks_the_other_dataset_method` covers both.
