# The state of the reviews' defects, the leads and the later finds in 0.6.0

Two reviews of 0.5.0 listed the defects that its journal (J1 to J58) and its manual (M1 to M59) admitted. This page has the outcome of each, and of the leads and finds of the independent tests that followed.
The [known issues](../../docs/known-issues.md) lists the open bugs. A file name without a directory is in `journal/bugs`; `b/` is that directory too, and `d/` is this one.

**What kept failing.** Fixes that infer intent from the look of ids, from source code or from a few probes caused regressions, most of them twice. Those that gave silent wrong results were undone:
the id proof, the use log for numbered files, column probes, the JPEG sign rule, tolerating bad sectors, restoring a dataset's counters, single-patient parts, split keys by id, the float32 tolerance,
input probes of parts, the search of a method's callers, repeating a failed load, and keeping arrays by value.

**900 clients.** A third of them restarted while each of two epochs opened, beside a leader kill, with a `departure_timeout_s` of 60 s. Three runs with stale windows and three with a store,
at 3219e548, dropped no sample and passed their audits. Each three had equal batches, and the longest commit gap was 10.8 s.

## Audit

| Item | Status | Evidence |
| --- | --- | --- |
| J36, M31: reordered batches | fixed with the leaders' NumPy version; boundary heads after an unreadable sample stay untested | audit-passes-reordered-batches.md |
| J8, M2: a lost run, and a continuation after an evaluation | already fixed | audit-misses-lost-runs.md, `test_reopened_runs.py` |
| J37: a client that never reported a size | inherent | No host knows the count. Status, audit and summary give the number of such clients beside it. |
| J38: a stopped run's dropped count | inherent, by reading | Its last step itself depends on timing. early-stop-drops-depend-on-timing.md |
| J53, M51: a client that was offline at a run's end | fixed for the lookup | offline-client-misses-final-progress.md |
| Records from a backup | fixed once the client connects | lookup-trusts-records-from-backup.md |
| `substitute_draw_spins` | fixed | large-pool-stalls-at-last-step.md |
| Lead: a merge omits the last file before a loss, since number 500,000 is exempt from the check for gaps | ruled out for sample records | The marker of the last used window shows it: `test_merge_without_the_last_file_before_a_loss_makes_the_use_unknown`. By reading, upload records have no such marker, so there the deletion of `lost-records` is trusted. No host knows the last file's number. |
| Lead: a suffix reorders progress files | ruled out for reports of different steps | The reader sorts them by step: `test_merged_progress_file_with_a_suffix_keeps_the_answers`. File names order only the reports of one step, which was not tried. |

## Loss, security and recovery

| Item | Status | Evidence |
| --- | --- | --- |
| J5, M19: a sample order repeats after a rollback or an override | fixed in part; the rest needs a feature | Clients refuse a history without their links, which they now get at a pause: bugs/restore-retrains-last-step, tests/simulations/cluster/test_paused_chain.py. If no client of the lost window has its link, a second sum remains (xfail, on real processes). A set seed and a whole-pool window are inherent in P6. |
| J6, M16: a restore with read-only or restored bundles readmits revoked clients | inherent | If every file of every replica is rolled back, the start equals one after a power loss. Any client or operator with the revocation restores it. xfail. |
| M18: a replica that has lost its disk accepts a removed one | fixed; open for a read-only bundle | bugs/wiped-replica-accepts-removed-replica. xfail for the read-only bundle, about which the replica warns. Revoking one replica's earlier bundle or an operator needs a feature. |
| J14, M23: replay of a signed package | open | One replica cannot (bugs/replica-replays-package-to-wiped-client). A leader with an outdated follower can while no current replica answers (xfail). Only an expiry or all replicas' confirmation would stop that, and both stop plain runs. Signing the other settings needs a feature. |
| An accepted loss is only in the event log | fixed | bugs/accepted-recovery-loss-is-not-on-record |
| `record_reload` uses `steps[-1]` after a restore | ruled out by argument only | A generation's step is the leader's step count at the inventory. A client refuses a ledger that lacks its links, so that step can exceed a restored ledger's only by the windows that were in flight. Not reproduced. |
| M50: a restarted old host forces its replacement to recover | inherent, without loss | Reproduced: in 2 of 3 starts the replacement recovered once, in about 0.1 s, and logged the cause; training continued. A restart cannot be told from a replacement. The fence keeps it safe: bugs/replaced-replica-host-loses-commits. |
| The operator takes the replica count from one replica | open | Reproduced with a mocked reply (xfail); it needs a lying replica. After a real change to one replica no second witness runs, so requiring one would make the clients that missed the change refuse every package of a second operator. |
| A removed replica that reaches nobody keeps its rows | inherent | It cannot tell its removal from an outage in which it has the only copy. xfail in tests/simulations/cluster/test_store_copies.py. The guide says to delete its state. |
| A removed replica's revocation list counts after a restart | ruled out | Lists wait for the recovered set: `test_a_revocation_list_is_judged_by_the_committed_set`. The bundle now also keeps the removal across an old disk. |
| A readmitted client gets no bundle from an offline reissue | fixed | bugs/offline-reissue-omits-readmitted-client |
| `sign-task` cannot repack a package of 0.5.0 | fixed | bugs/sign-task-refuses-earlier-package |
| Deleting the latest run leaves its last state in a pack | ruled out | On 3 real replicas, no file had the server half's weights 30 s after the deletion. The client-side weights stay until the next run, as docs/guides/experiments.md says. |
| Validation activations of a clinic that forbids storage reach the leader's disk | ruled out | `ActivationStore.append_rows` keeps them in memory; tests/replica/trainer/test_random_evaluations.py. |
| J27: a row in transit when a clinic forbids storage | ruled out by argument | A client reads its policy only at a start, so such a row was sent under the earlier one. The commit deletes it: `test_stricter_policy_deletes_the_stored_rows_on_every_replica`. |
| `export --best loss:max` names a deleted checkpoint | ruled out by reading | It exports nothing wrong: it fails, and names the best kept step. Keeping the worst checkpoint of each default metric would only waste disk. The guide says so now. |
| `earlier_best_steps` grows without limit | ruled out by argument | It gains steps only when accepted code or skipped samples end a ranking, and never exceeds the run's checkpoints, which the default keeps anyway. A limit would bring back bugs/code-change-deletes-best-checkpoint. |
| Empty directories are omitted without a note | fixed | bugs/sign-task-refuses-earlier-package |
| J7, M1: an override discards committed steps | fixed; inherent for offline clients | bugs/override-discards-steps-of-connected-client, bugs/audit-misses-lost-runs. xfail for a step that only an offline client has seen. The cluster simulation still uses no override. |
| J9: data under `--task-dir` is delivered | fixed for `--example-data`; otherwise inherent | bugs/example-data-is-delivered-to-clinics. The packer cannot tell other data from a Task's own files. |
| J13, M56: the coordinator can reconstruct images, and sees labels | inherent | The server half must read activations and labels. README, Limits. |
| J15, M21: a late reply, a key holder or nondeterministic arithmetic gives a second sum | needs a feature | Threshold keys and cached replies. Listed in the privacy officer's guide. Not examined again. |
| J24, M3: a single replica discards corrupt commits | fixed | bugs/single-replica-discards-committed-step |
| J25, M4: a copy of a running replica can be incomplete | needs a feature | An online backup. The guide says to stop the replica; bugs/paused-backup-lacks-blobs covers an idle one. |
| J28: links are unsigned | needs a feature | Signatures of a quorum. Replicas are trusted not to lie. |
| J35: a readmitted client stays revoked after a restore | fixed | bugs/restore-excludes-readmitted-client |
| J54, M17: a reissue from a stale directory | fixed | bugs/reissue-from-stale-replica. It remains if no other replica is reachable and the operator's bundle is lost. |
| J56: data of releases before 0.4.0 | inherent | Those files lack the evidence. Not examined again. |
| J57: clients drop unknown settings; `run wait` matches text | ruled out for this release by argument | `select_client_version` names the clients that a run cannot use. The matched texts are constants that both sides import. Only a later release could break either. |
| J58: nested unknown fields have no depth limit | ruled out | Nested 5,000 and 1,000,000 levels deep, a field gives a `FrameError`; 900 levels are skipped. Python 3.11 only. |
| M20: a leader that breaks the protocol reads a gradient | needs a feature | A minimum ring alone does not help, since zero gradients for the others have the same effect. That needs noise. |
| M22: a revoked package keeps running | fixed | bugs/revoked-package-keeps-running |
| M24: delivered code has no sandbox | needs a feature | `package check` says that it runs unapproved code. |
| M37: `keep_checkpoints` deletes the best | fixed | bugs/keep-checkpoints-deletes-best |
| M49: a client that was offline during a replica change; an operator's clock that was ahead | needs a feature; fixed in part | Discovery needs a feature; `replicas wait` names the remedy. A signing time exceeds every one in the ledger, so a clock that was ahead only matters after a restore. |
| M52: unauthenticated metrics, unencrypted results, swap | needs a feature | TLS for metrics, encryption at rest, locked memory. The endpoint is opt-in. |
| M57: a lying client | inherent | The coordinator never sees the data. |
| M58: the loss of a majority of disks | inherent | No copy is left. |

## Tasks

| Item | Status | Evidence |
| --- | --- | --- |
| Positional encoding by batch row | fixed earlier | `test_model_whose_batch_differs_from_its_parts_is_refused[position]`; journal/bugs/client-half-differs-from-its-parts.md |
| Aborted recording: unpacked list, BatchNorm updates | fixed earlier | The models `unpacked_features` and `switched_mode` in test_captured_step.py; journal/bugs/aborted-recording-corrupts-step.md |
| 32-bit gradient words | fixed for runs that report `is_exact`; open for runs that round their activations | `test_small_column_of_a_gradient_keeps_the_precision_of_bfloat16` (one xfail); journal/bugs/exact-run-has-short-gradient-words.md. 64 bits for all would double the gradient upload of the settings that save traffic; that was not built. |
| `lambda g: scaler.update(g)` counts as a log | fixed | test_shared_methods.py; journal/bugs/lambda-hook-counts-as-log.md |
| `shared_helper_method_hides_schedule`, and values that the client half increments | fixed if a condition on arguments and flags selects every write; open under another condition | test_shared_methods.py; journal/bugs/shared-method-hides-changed-value.md. `if step > self.step: self.step = step` has the form of a growing cache. xfail in tests/known_issues/test_trainer_limits.py |
| A builder's value around the cut | fixed for optimizers and schedulers, and for `build_server_model` on the client half's model; open if that builder has its own copy, runs the model or makes a strict export | `test_change_around_the_cut_by_the_server_builder_is_refused`; journal/bugs/builder-changes-code-before-cut.md has the reasons. xfails in test_trainer_limits.py |
| J2, M8 | open; needs a feature | A computed name, a library or a file is beyond a search by names. Comparing the server-side loss between client and leader needs a new exchange. xfail for a computed name in test_client_limits.py |
| J4, M9: a library's state that first changes after step 4 | open, after a failed attempt | A comparison of all modules' numbers, strings and container lengths took 52 ms for 20,000 values. A step that only logged, matched a pattern and saved a file changed `re._cache`, `linecache.cache` and `sys.modules`, so ordinary Tasks would pause. An extension's statics cannot be read at all. xfail `LibraryStateTask` |
| J4, M12: a model copied at a rate of 0 | fixed | `test_model_that_the_first_step_copies_at_a_rate_of_zero_is_refused`; journal/bugs/lazy-reference-failover.md |
| A cached result that changes in place | fixed for tensors, NumPy arrays of up to 64 KiB and the first 128 results (the new leader pauses); open beyond those bounds, which limit the work of a save | test_late_state.py; journal/bugs/failover-empties-functools-cache.md; xfails `ChangedResultTask`, `LargeCacheTask` |
| A log object that refers to its Task | open, after a failed attempt (`log_with_finalizer_pauses_run`) | journal/bugs/new-leader-trains-on-zeros.md; xfail `test_instance_that_trains_takes_no_step_on_zeros_for_a_log_that_refers_to_it` |
| `strict_export_in_server_builder_pauses_run` | fixed | `test_server_builder_may_export_a_module_strictly`; journal/bugs/builder-changes-code-before-cut.md |
| The check's instance changes a library or a large array | fixed for an edit of most of an array, which is refused; open for a small part, and for a library | `test_repeated_edit_of_an_array_that_is_too_large_to_revert_is_refused`; journal/bugs/check-instance-changes-globals.md. Reverting a library's globals would also revert its caches and imports, as in J4; a check in its own process needs a feature. xfails in test_client_limits.py |
| Simulated clients share large arrays and a builder's filled cache | fixed for a cache of up to 1,000 results; open for arrays, after a failed attempt | journal/bugs/instance-cache-shares-samples.md. With a higher limit, a 16 MiB table that each client partly fills took 27 ms in each turn, and a copy for each client: 14 GiB for 900. A refusal would stop that valid Task. xfails in test_shared_task.py and test_client_limits.py |
| A stale cache file, a data file that the Task has once written, a `PYTHONHASHSEED` of the user | open, after failed attempts | Each comparison refused valid Tasks: journal/bugs/outdated-label-table-trains.md and hash-seed-changes-weights.md. xfails in test_client_limits.py and tests/model/test_task_data.py |
| A hidden cache | open | Reproduced; no fix tried. It is a refusal, not a wrong result. xfail in test_client_limits.py |
| J29 | inherent | A multiplication of 0 changes no value, so no record can have it (journal/decisions/ambiguous-rates.md). xfail in test_trainer_limits.py |
| J33, M27 | open | Reproduced. By values and by tensor versions it equals a dataset that caches its decoded or augmented samples, which must train. xfail in test_client_limits.py |
| J3, M11: rare mixing | fixed for integer, Bernoulli and uniform draws at an end of their range, and a private `random.Random`; open for other draws | test_random_layers.py; journal/bugs/random-mixing-accepted.md; xfail "integer gate" |
| J3, M11: causal mixing | fixed earlier | "causal indices with noise" and "causal indices in training" in test_output_shapes.py |
| J3: padded pooling whose probed lengths are equal | open | Reproduced with data that is sorted by length; `xfail` in tests/known_issues/test_review_leads.py. No fix was attempted: other probe rows would only move the gap. |
| A counter that only changes a probability | open | Both branches have equal operators and draws in almost every state. xfail in test_client_limits.py |
| J47: bfloat16 rounding that depends on the batch | open | No new attempt. A wider tolerance accepts weak mixing; journal/bugs/bfloat16-packed-lstm-refused.md has the failed attempt and the xfail |
| J47: functional dropout on packed data | fixed | `test_functional_dropout_of_packed_values_is_no_mixing` |
| J47: cached getters | not examined | The manual now accepts a cache that one function fills from its key (test_server_values.py). The five Tasks were not repeated. |
| A lazily drawn constant plus dropout | fixed | journal/bugs/lazy-constant-with-dropout-refused.md |
| A client half that iterates over its log | fixed for `min`, `max`, `sorted` and NumPy's statistics; open for loops, a periodic vector and a library's conversion | journal/bugs/log-statistic-refuses-client-half.md; xfails in test_client_limits.py |
| Cached buffers, and a server-side cache of objects, pause the run | open | Reproduced; xfails in test_trainer_limits.py |
| J10, M26 | inherent | Stale weights are an approximation that the user selects, and such a run is not `is_exact`. xfail in tests/planning/test_known_issues.py. Not measured again. |
| J16, M10 | data files and `exec` of a file's text fixed; native code open | tests/model/test_task_data.py, and `test_proof_covers_a_label_table` with an `xfail` for an SQLite table. Two C extensions with different constants gave one digest. Their bytes differ between platforms, so a comparison would refuse valid clinics. Wheels were not tried. |
| M35 | inherent | A failed trial's steps are abandoned by design, on record, and only under `automatic_schedule`; `trial = false` avoids it (docs/reference/schedule.md). Read, not run. |
| M53 | `is_exact` fixed earlier; the export's rounding inherent, by reading | `Layout.is_lossless` in the ledger and the audit. An export holds only tensors, so it cannot round activations. Its metadata has `is_exact`, and docs/reference/configuration.md states the difference. |
| M55 | open; not examined | The README says that the CUDA path and the container image are untested. |
| `failover_restores_shard_index_without_its_buffer` | fixed | `test_dataset_that_only_late_steps_read_continues_after_a_failover`; journal/bugs/failover-empties-dataset-subclass.md |
| `shared_method_variants_hide_schedule` | fixed for its four cases; open under a condition that reads the written value or calls a function | test_shared_methods.py, test_value_flow.py; journal/bugs/shared-method-hides-changed-value.md; xfail `MonotonicSchedule` |
| `shared_logger_with_optional_step_pauses_run` | fixed | `StepLogger` and `SumLogger` in test_shared_methods.py; the same journal file |
| `logging_lambda_hook_pauses_run` | fixed | `test_lambda_that_only_logs_may_read_changing_values`; journal/bugs/lambda-hook-counts-as-log.md |
| `cached_log_counter_pauses_after_failover` | fixed | `test_cached_tensor_that_is_only_logged_does_not_pause_the_new_leader`; journal/bugs/failover-empties-functools-cache.md |
| A comparison by values in place of the source analysis | needs a feature | The leader has no inputs for the client half, so the clients would have to run the comparison, in a new exchange. Not tried. |
| `failover_restores_position_of_sequential_reader` | fixed, by undoing the restore of `__getitem__`'s numbers | tests/replica/trainer/test_late_state.py; journal/bugs/failover-empties-dataset-subclass.md |
| `failover_restores_file_position_without_seek` | fixed, by the same undoing | The same test and journal file |
| State that a server-side `__getitem__` changes (`getitem_counter`, `failover_resets_getitem_counter`) | open again, after two failed attempts | Five strict xfails in test_late_state.py; the same journal file |
| `shared_scratch_value_under_flag_pauses_run` | fixed, also with `scratch_value_with_statistic_pauses_run`; open if another method, a hook or a property reads the attribute | tests/replica/trainer/test_shared_methods.py; xfails `ScratchInOtherMethod`, `ScratchInProperty`; journal/bugs/shared-method-hides-changed-value.md |
| `method_under_second_name_hides_schedule` | fixed, by undoing the search of a method's callers | `AliasedMethod` in tests/replica/trainer/test_shared_methods.py; journal/bugs/shared-method-hides-changed-value.md |
| `shared_meter_with_builtin_name_pauses_run` | fixed; open if the caller reads the dict again that the logger has changed | The same test and journal file; xfail `RereadDictLogger` |

## Samples

| Item | Status | Evidence |
| --- | --- | --- |
| A damaged use-log record | fixed | bugs/damaged-use-log-repeats-samples.md |
| M6: two calls without ids are compared on about 17 rows | not examined | The use log checks every row that is sent. |
| J1, M5: a reordering with a lost state | already fixed; open if the data takes over 15 s to hash | bugs/reorder-after-state-loss-repeats-samples.md; `test_slow_dataset_without_its_state_refuses_an_exchange` (`xfail`). A full hash at each boundary was not attempted. |
| J1, M5: samples or parts that move and change at once | inherent | The data equals that after corrections in place. `test_parts_that_move_and_change_at_once_repeat_no_sample` (`xfail`) |
| J20: a loader check, a probe or a chunk outlasts the timeout | fixed | bugs/slow-chunk-times-out-client.md. Not run behind `--max-bandwidth`, where the session may still close. |
| J20: one call or one model pass outlasts the timeout | inherent | It equals a hung call. |
| J20, M43: loading exceeds 150 s and six timeouts | open | bugs/load-time-limit.md: without a limit, a degraded mount holds all clients. No new attempt. `xfail` in tests/client/test_load_reports.py |
| J46: data without ids that is wholly replaced before a continuation | open | Reproduced: the client refuses the epoch, and nothing trains wrongly. It cannot tell such data from changed data that still has the borrowed samples. `xfail` in tests/known_issues/test_review_leads.py |
| J45, M46: a rarely large column | inherent | A rare valid value and a rare corrupt one are the same data. The hold names `accept-inputs`. `xfail` in tests/client/test_sample_defects.py |
| An export that pauses for long | inherent | It equals a complete file with fewer rows. `xfail` in tests/data/test_labels_file.py |
| Lost upload records | fixed for a lost directory; open for records from a backup | bugs/lost-upload-records-keep-changed-rows.md |
| `find_sample_ranks` is O(B·N) | fixed | bugs/large-batch-blocks-inventory.md. Not timed. |
| One round for each client with an unreadable head | open, as a slow case | 30 clients with 4% unreadable samples and B = 900 redrew the head 34 times in 2 epochs. The run took 15 s, and its audit passed. Listed in docs/known-issues.md, without a test. |
| Use logs of earlier runs | fixed | bugs/use-logs-outlive-their-run.md |
| A client blocked in `load_dataset` misses the next run | needs a feature | From the code only: the call blocks the event loop, so it needs a watchdog with its own connection. README. |
| A running `load_dataset` or chunk continues past the hours | needs a feature | The Task's call cannot be interrupted. `test_load_dataset_stops_with_the_hours` (`xfail`) |
| J34, M29: labels in another unit | inherent for fewer than 3 nonzero labels and for integers; too small values need a feature | bugs/very-sparse-label-outlier-trains.md. An integer may be any class index. |
| J31, M30: a damaged image that decodes, or swapped dimensions | inherent | It equals a valid file. `test_swapped_dimensions_of_an_uncompressed_image_are_refused` (`xfail`) |
| M30: a half-written labels file | already fixed | bugs/half-written-labels-file-drops-samples.md |
| J32: a synonym in `other_findings` | inherent | The user has declared that name negative. |
| J41 | already fixed | bugs/client-without-task-exits.md |
| J43 | already fixed | bugs/inventory-restarts-after-each-shift.md |
| M25 | already fixed, but for the delay of a recheck and for offline clients, which is inherent | bugs/changed-labels-file-is-ignored.md, bugs/stored-validation-rows-are-never-rechecked.md |
| The ledger reveals sample ids | fixed, by undoing the id proof | bugs/ledger-reveals-sample-ids.md |
| M7: a new key and a lost state | open | bugs/new-key-hides-changed-ids.md; three `xfail` tests in tests/client/test_lost_state.py |
| Numbered files depart after a removed or corrected duplicate | fixed, by undoing their use log | bugs/numbered-file-names-repeat-samples.md |
| M6: ids such as `7.png` | open | The same file; `test_file_names_that_count_the_rows_are_not_trusted` (`xfail`) |
| An I/O error of the use log | fixed, if its copy is complete | bugs/damaged-use-log-repeats-samples.md. Not run on real processes. |
| A file that is deleted after an I/O error has its copy validated | fixed, by undoing the tolerance of I/O errors | bugs/short-io-error-validates-trained-samples.md; `test_io_error_omits_no_sample_from_the_listed_training_data` |
| A short I/O error validates trained samples | fixed, by the same undo | The same file; `test_io_error_hides_no_copy_of_a_training_sample_from_validation` |
| An earlier outage drops a sample at its first I/O error | fixed, by the same undo | bugs/earlier-outage-drops-sample.md |
| One sample that always raises an I/O error | open, after two failed attempts | bugs/bad-sector-blocks-inventory.md; `test_bad_sector_blocks_no_inventory` (`xfail`) |
| A shifted table of sorted one-hot rows passes the column probes | fixed, by removing those probes | bugs/corrected-unit-is-refused.md; `test_shifted_table_of_sorted_one_hot_rows_is_refused` |
| A corrected unit of a column is refused | open, after four failed attempts | The same file; `test_corrected_unit_of_a_skewed_column_is_accepted` (`xfail`) |
| Signed JPEG values above 2047 are dropped or wrapped | fixed, by undoing the sign rule | bugs/signed-jpeg-with-wrong-high-bit.md; `test_unsigned_frame_of_a_signed_image_keeps_values_above_2047` |
| A signed JPEG frame with a wrong HighBit loses its sign | open, after two failed attempts | The same file; `test_signed_jpeg_frame_starts_at_bit_0_whatever_the_high_bit` (`xfail`) |

## Changed labels

| Item | Status | Evidence |
| --- | --- | --- |
| compressed_table_shifts_task_targets | fixed | Every load reads the present file. journal/bugs/repeated-load-guesses-alignment.md; tests/client/test_label_changes.py (`own_table`) |
| corrected_labels_miss_uploaded_epochs | fixed | Same journal file; `test_stored_rows_of_all_open_epochs_have_their_current_targets` |
| final_evaluation_uses_obsolete_labels | fixed | `test_corrected_label_withdraws_the_upload_of_a_wrapper_that_reads_a_file` |
| withdrawn_file_fails_repeated_load | fixed | test_label_changes.py (`headers`) |
| correction_with_withdrawal_redraws_split | fixed | test_label_changes.py (`split`, `filter_and_split`) |
| two_corrections_exclude_clinic_without_ids | fixed | test_label_changes.py (`filter_in_wrapper`) |
| added_row_blocks_run_with_random_split | fixed | Open epochs with a labels file stay in memory. test_label_changes.py (`split`, stored rows) |
| added_row_redraws_split_of_subclass | fixed | test_label_changes.py (`split_of_subclass`) |
| appended_rows_postpone_withdrawal | fixed | journal/bugs/appended-rows-postpone-withdrawal.md |
| filter_by_label_delays_corrections | fixed | Already fixed in c10ec2a8. Its script and test pass with the new rule. |
| A table that native code, a thread or a child process reads | fixed | No load gets a table that differs from the disk. `test_table_that_a_thread_or_native_code_reads_keeps_matching_rows` |
| A restart or a continuation after growth with `random_split` | open | README; xfail `test_restart_after_an_added_row_keeps_the_samples_of_a_random_split` (restart only) |
| Labels that a Task has copied, after a redrawn split | open | They wait for an epoch that is loaded later. README; xfail `test_correction_reaches_the_copied_labels_of_a_redrawn_split[0]` |
| Deferred reloads bypass the wait for an in-place export | fixed | By argument, without a test: a repeated load that lacks a row whose removal is still waiting is rejected (`DatasetMatcher._is_removed`). |
| Fresh loads bypass the wait for an in-place export | open | Unchanged: a new epoch waits about a minute at most. README and image-data.md state it. No test was added. |
| removed_row_redraws_random_split | open | Unchanged known issue: 28 of 100 samples validated. |
| shared_table_shifts_rare_targets | fixed | journal/bugs/rejected-load-overwrites-shared-table.md; `test_shared_table_keeps_the_targets_of_a_redrawn_split` |
| shared_table_blocks_run_after_correction | fixed | Same test. The corrections of the copied table wait for a later epoch. |
| correction_redraws_validation_split_in_dict | fixed | `test_validation_split_in_a_dict_keeps_its_samples_and_takes_rare_labels` |
| redrawn_split_keeps_obsolete_multi_label_vectors | fixed | Same test |
| two_image_datasets_miss_corrections | fixed | test_label_changes.py (`wrapper_of_two_copies`). Datasets that map one file differently still wait. |
| A repeated load without ids after only an added row | fixed | `test_shared_table_keeps_the_targets_of_a_redrawn_split[*-False]` |
| The validation load of a continuation shifts a shared table | fixed | `test_validation_after_a_continuation_does_not_shift_a_shared_table`; not run on real processes |
| continuation_validates_obsolete_labels | fixed | `test_continued_epoch_without_ids_corrects_the_stored_validation_split`. After a redrawn split it is open (xfail). |
| removal_of_added_row_rejects_corrections | fixed | `test_removal_of_an_added_row_does_not_reject_corrections` |
| caching_wrapper_misses_corrections | fixed | journal/bugs/table-in-a-file-shifts-rare-targets.md; `test_caching_wrapper_keeps_its_samples_through_removed_rows`. A cache that hides the order of its rows is open (xfail). |
| snapshot_restores_closed_file_of_one_part | fixed | journal/bugs/rejected-load-overwrites-shared-table.md; `test_closed_resource_of_one_part_is_not_restored`. Open if no probe reads the closed object: `test_closed_file_that_no_probe_reads_is_not_restored`. |
| snapshot_makes_task_array_unresizable, closed_mmap_stalls_run_with_constant_labels, resize_of_task_attribute_stalls_run | open | Training stalls with the cause. Two fixes were undone: journal/bugs/rejected-load-overwrites-shared-table.md. README; xfail `test_load_can_resize_an_array_and_close_a_mapping` and `test_load_can_resize_an_attribute` |
| repeated_load_keeps_stale_table | fixed | No wrong target trains, but the run stalls as above. `test_no_load_follows_one_that_could_not_resize_an_array` |
| transient_buffer_error_stalls_run, validation_resize_stalls_training | open | A narrower guard let wrong targets train, and was undone. The same journal file; xfail `test_buffer_error_of_a_task_without_arrays_is_retried` |
| restored_array_loses_cached_samples, constant_array_displaces_table_from_snapshot | fixed | Arrays are no longer kept by value. `test_replaced_cache_keeps_its_later_entries_through_restorations`, `test_constant_array_does_not_displace_an_earlier_table` |
| reverted_correction_ends_healthy_epoch | fixed | journal/bugs/table-in-a-file-shifts-rare-targets.md; `test_reverted_correction_of_a_table_that_is_indexed_by_path_keeps_the_epoch` |
| added_row_reseeds_augmentation_of_open_epoch | fixed | journal/bugs/table-in-a-file-shifts-rare-targets.md; `test_added_row_keeps_the_seeds_of_private_generators` |
| restored_offsets_index_new_file | fixed | `test_offsets_are_not_restored_without_their_file` |
| snapshot_retains_evicted_cache_entries | fixed | `test_snapshot_does_not_retain_an_evicted_cache_entry`. A cache that a dataset method itself changes is still copied once for each open epoch. |
| A table that no snapshot restores, such as a file | open | Fixed unless a split is redrawn. Then a shift is detected if the targets follow from `labels.csv`, and costs samples. journal/bugs/table-in-a-file-shifts-rare-targets.md; README; two xfail tests |
| invalid_labels_file_blocks_withdrawal | fixed | For a plain `ImageDataset` without a pending correction. tests/client/test_invalid_labels_file.py; journal/bugs/invalid-labels-file-blocks-withdrawal.md |
| failed_load_drops_healthy_samples, part_outage_withdraws_stored_rows, invalid_part_trains_former_labels_of_other_part | fixed | Regressions of that fix, which is now narrower. The same test file and journal file |
| A missing CSV, or an invalid one with a Task's dataset class or beside a pending correction, stops withdrawals | open | Keeping those datasets dropped healthy samples, or trained former labels. README; three xfail tests in the same file show the first two |
| A client that cannot load its dataset, as after a restart with an invalid CSV, compares no stored rows | needs a feature | It is an outage, which only the client's log names until a request fails. docs/reference/offline-clients.md; the same journal file |
| repeated_export_postpones_corrections | fixed | tests/data/test_labels_file.py; journal/bugs/appended-rows-postpone-withdrawal.md |
| A reused inode makes two renames look like a rewrite in place | inherent | Every second rename reused the inode, and `stat` has no field that distinguishes them. A removal then waits 30 s or 5 minutes, once; docs/reference/image-data.md. The inode's generation, which only some file systems report, was not tried. |
| A clinic outside its own hours withdraws nothing | needs a feature | On real processes, 3 deleted images trained 9 times. The policy promises that the client computes and transfers nothing then, so a comparison needs an exception that the clinic chooses. docs/reference/offline-clients.md; xfail case `off_hours_withdraw_nothing` |
| A clinic that has revoked its approval withdraws nothing | inherent | By reading: a comparison runs the revoked code. The manual says that its rows stay until it departs. |
| Stored validation rows are not rechecked while the final evaluation waits | fixed | tests/simulations/cluster/test_offline_clients.py; journal/bugs/stored-validation-rows-are-never-rechecked.md |
| `--leave` fails if the Task cannot be imported | fixed | tests/deployment/test_task_delivery.py; journal/bugs/leave-needs-importable-task.md |

## Validation

| Item | Status | Evidence |
| --- | --- | --- |
| `anonymized_patient_ids_empty_validation_set` | inherent | anonymized-patient-ids-skip-validation.md: the files equal those of a clinic whose patients really are on both sides. The script stays. |
| `twice_interrupted_inventory_validates_trained_samples` | fixed | resumed-inventory-trusts-stale-hashes.md; `test_row_that_changed_after_its_hashing_is_not_validated_once_it_has_trained`. Not with `has_fixed_order`. |
| `removed_row_redraws_random_split` | open | removed-row-redraws-random-split.md. No trained sample is validated, and the skips are reported. No fix was attempted: the only one found makes the result depend on restarts. The script stays. |
| M15, unknown weights after a state loss | fixed | unknown-weights-validate-lost-runs.md; `test_unknown_weights_skip_the_samples_of_all_lost_runs`. A second loss, or a summary of 0.5.0, still forgets earlier runs (in the manual, no test). |
| M15, digests deleted while stopped | fixed | deleted-digests-validate-copies.md; `test_copies_are_skipped_after_a_stopped_client_has_lost_its_digests`. An earlier run's file is not checked. |
| M15, backup restored within its epoch | open | xfail `test_copies_are_skipped_after_a_restore_of_a_backup_of_the_same_epoch`. Not attempted: comparing the passed positions with the served rows would also match each ordinary departure, and then skip all validation images of a slow client. |
| M15, upgrade from 0.4.0 | not examined | The manual lists what remains. |
| J26, stored validation rows | already fixed | stored-validation-rows-are-never-rechecked.md; tests/client/test_validation_recheck.py |
| J30, M28, `select_metric_inputs` | needs a feature | Promise V7 says that its results are concatenated unchecked. It is the remedy for outputs that the check refuses. |
| M40 | fixed | collected-outputs-exhaust-leader.md; `test_collected_outputs_fail_the_evaluation_before_they_exhaust_the_memory`. Not run on real processes. |
| J49 | inherent | Another process can take the memory after its measurement. Not reproduced. |
| J44, M44 | fixed | accepted-client-returns-without-validation.md; `test_missing_validation_set_needs_one_acceptance` |
| Caching subclass of `ImageDataset` | fixed | caching-subclass-validates-copies.md. A caching wrapper is open (xfail). |
| Header constant on only the blank rows | inherent | Reproduced: xfail `test_header_constant_of_only_the_rows_with_blank_cells_is_no_patient`. The files equal those of one real patient with a blank cell. Those images stay on one side, so nothing leaks. |
| Placeholder `P0001` | inherent | Reproduced: xfail `test_growth_does_not_move_the_images_of_a_placeholder_that_looks_like_an_id`. After the growth, the file equals one with a real patient of 120 images. |
| Permanent "any content" marker | open | Reproduced: xfail `test_former_output_is_compared_once_the_task_only_reads_it`. Not attempted: a marker that ends with a code change would refuse every Task with a history file after an edit. |
| One slow validation request | fixed | slow-validation-request-omits-client.md, also during training |
| `test_labels_of_different_sizes_are_not_compared` | fixed | It evaluates a Task with two label columns. The open part is the xfail `test_corrected_labels_of_different_sizes_are_omitted`. |
| J11, M14 | partly fixed, the rest needs a feature | PatientID is read, and caching subclasses and state losses are covered as above. Lossy copies, other ids outside `ImageDataset`, reused ids and other clinics' data remain, as promise V3 says. From the code and the manual; not reproduced. |
| J48 | open | It only skips too many samples, and reports that. Without ids that last, a renamed sample cannot be told from a moved one. Not reproduced. |
| M13 | already fixed | unrecognized-patients-leak.md; tests/data/test_patients.py. A column with an unknown name is still ignored, with a warning if it resembles one. |
| M47 | open | Slow hashing and the buckets of a state loss are unchanged. Both only skip samples, and report that. Not reproduced. |
| `exports_with_constant_patients_lose_validation` | fixed by an undo | shared-patient-id-has-no-warning.md; `test_added_export_with_a_constant_patient_moves_no_image`. An empty validation side now logs a warning. |
| `patient_directories_leak` | open again | The files equal those of anonymized exports, and any threshold moves samples at some growth. The script, the README line and an xfail are back. |
| `parts_with_equal_ids_lose_validation` | fixed | growth-moves-samples-of-other-part.md; `test_small_parts_with_equal_ids_have_the_former_split`, and the restored `test_parts_with_equal_ids_have_the_fraction_and_the_former_split` |
| `own_autocast_loses_sample_results` | fixed by an undo | small-batch-dependence-counts-as-rounding.md; `test_bfloat16_rounding_before_a_float32_layer_needs_no_single_pass` |
| J30, M28, `small_batch_dependence` | open again | xfail `test_small_dependence_on_the_batch_is_no_rounding` |
| `epoch_after_state_loss_validates_trained_samples` | fixed | unknown-weights-validate-lost-runs.md; `test_epoch_after_a_state_loss_does_not_hide_the_earlier_runs`. A randomized test had no failure in 187 histories, against 8 in 73 before. |
| `grown_validation_before_state_loss_validates_trained_samples` | fixed | `test_validation_samples_of_a_later_epoch_are_compared_with_the_earlier_runs` |
| `wrapped_caching_subclass_validates_copies` | fixed | caching-subclass-validates-copies.md; `test_copies_are_skipped_behind_a_wrapper_of_a_caching_subclass`. A caching wrapper of `ImageDataset` itself is open (xfail). |
| `accepted_validation_failure_hides_best_checkpoint` | fixed | accepted-client-returns-without-validation.md; `test_accepted_validation_failure_does_not_make_the_final_result_partial` |
| `slow_validation_with_default_chunks_omits_client` | already fixed | slow-chunk-times-out-client.md. The case passes. |
| P6 of the simulation | tightened | An accepted client may be missing only after an error reply for that step. `test_checker_detects_an_accepted_client_that_is_omitted_without_a_failure` |
| `appended_inner_part_moves_samples` | fixed | growth-moves-samples-of-other-part.md; `test_part_that_is_appended_to_an_inner_dataset_moves_no_sample` |
| `growth_with_hashed_ids_redraws_part` | fixed | A key no longer depends on other samples. `test_lower_ids_in_a_part_with_shared_ids_move_no_sample` |
| A part that begins or ceases to share a lowest id | fixed | `test_part_that_gains_the_lowest_id_of_an_earlier_one_moves_no_sample` is no longer an xfail. |
| `inserted_part_moves_large_ids` | open again | The cost of the two rows above. An insertion moves the samples of later parts other than `ImageDataset`s, as in 0.5.0. Script, README line and xfail. |
| `run_without_validation_hides_lost_runs` | fixed | unknown-weights-validate-lost-runs.md; `test_run_without_validation_does_not_hide_the_earlier_runs` |
| `wrapper_with_integer_column_validates_copies` | fixed | caching-subclass-validates-copies.md; `test_copies_are_skipped_behind_a_wrapper_with_an_integer_column`. Another column of small, distinct integers still looks like a permutation, which the manual states. |
| `inserted_image_directory_skips_validation` | fixed | inserted-part-changes-history-keys.md; `test_inserted_and_removed_image_directories_skip_no_kept_image` |
| `inserted_part_validates_trained_samples`, `insertion_with_growth_validates_trained_samples`, `removal_down_to_one_part_validates_trained_samples` | open | The same, with two failed attempts by input probes. Scripts, README line and xfail. |
| `inserted_part_skips_all_validation` | open | The same. Script and README line. |
| `added_datasets_skip_untrained_samples` | open | The same. No distinct offset is stable under every `+`. Script, README line and xfail. |
| `appended_part_with_oversampling_skips_validation` | fixed | The same, by undoing the distinct offsets; `test_part_that_is_appended_by_addition_skips_no_sample_with_oversampling` |
| `part_probe_loads_excluded_samples` | fixed | The same, by deleting the input probes; `test_rows_that_a_subset_excludes_are_not_loaded` |
| `appended_part_is_mistaken_for_moved_part` | fixed | The same; `test_appended_part_that_repeats_rows_of_a_grown_part_skips_no_sample` |
| `moved_part_withdraws_admissions_of_held_out_groups` | fixed | The same; `test_untrained_groups_stay_admitted_after_the_first_part_was_absent` |
| Lead: `copied_keys` and `earlier_run_keys` are not mapped after a move | fixed | The same; `test_moved_copy_of_a_trained_image_is_skipped_after_a_state_loss`. `earlier_run_keys` has the same mapping, and no test of its own. |
| `moved_images_admit_trained_samples_of_other_part` | fixed | The same, by mapping only histories and listings of images; `test_moved_images_admit_no_trained_sample_of_another_part` |
| `state_loss_after_initial_weights_validates_known_copies` | fixed | initial-weights-forget-known-copies.md; `test_copy_that_a_source_run_has_found_is_skipped_after_a_state_loss` |
| `inherited_copy_skips_new_images_after_state_loss` | fixed | The same, by inheriting copies only after a training sample is gone; `test_corrected_copy_of_a_source_run_skips_no_new_image_after_a_state_loss` |
| `second_directory_redraws_split_of_first` | open | second-part-redraws-split-of-first.md. No rule keeps both present splits. Script, README line and xfail. |
| `+` on the first part moves the samples of the later parts | inherent | growth-moves-samples-of-other-part.md. 0.5.0 moved those of the first part instead. README line and xfail. |
| Three false sentences in docs/reference/validation.md | fixed | Insertion and reordering, nested parts, and wrappers of a caching subclass |
| Lead: an uncommitted first inventory, samples that move to validation, then a state loss | fixed | unknown-weights-validate-lost-runs.md; `test_uncommitted_first_inventory_does_not_hide_the_earlier_runs` |

## Hangs and waits

| Item | Status | Evidence |
| --- | --- | --- |
| J12, M38: a client lost together with the leader | open, needs a feature | b/lost-client-holds-sealed-window has the options; none was built. `test_client_that_is_lost_together_with_the_leader_departs_without_an_operator` is `xfail`. |
| J19, M45: lost uploads | fixed | b/dead-upload-holds-commit. Real: 5.4 s with three replicas, 5.6 s with one. Clients of 0.5.0 keep it. |
| A pause restarts the timers | fixed for silent clients | b/pause-restarts-timeouts. Real, before and after. A connected client's wait restarts on purpose, since its request is discarded. So do an optional evaluation's timers. |
| A failover restarts an evaluation | open, needs a feature | b/failover-restarts-evaluation, `xfail` |
| A leader elected outside the hours hides the hold | fixed for absent clients; open for shorter lists and unreadable samples | b/accept-loss-fails-outside-hours. Real, before and after. The rest is `xfail`. |
| A client is awaited while its rows are fetched | fixed in the status, the remedies and the check of the hours | `test_client_is_not_awaited_while_a_new_leader_fetches_its_rows`. Simulated only. An evaluation's timeout still runs during the fetch. |
| A discarded window's rows are uploaded again | already fixed | b/new-attempt-deletes-stored-rows. `test_final_weights` passes with seeds 0 to 99. |
| M41: a new client restarts the client layers | inherent (R14); the status now names the remedy | `test_status_of_a_run_with_a_store_says_that_trained_client_layers_need_all_clients`. Simulated only. |
| A Task ends its idle trainer | fixed for a paused run | b/idle-trainer-exits. Real. A follower's workers keep restarting while the run trains. |
| `run stop` with a hung trainer | fixed | b/hung-trainer-holds-queue. Real: the queued run started after 611 s. |
| An old `burst_size` aborts replacements | fixed | `test_validation_upload_with_a_burst_is_reported_and_repeated`. Simulated only. |
| A recount survives new data during a pause | ruled out by reading | It stands in only for a client without a session, and a connected one is asked again. That is the rule for any recorded inventory. Discarding it would need every clinic online again (b/failover-discards-continuation-reports). |
| A client that has left is awaited by the final evaluation | fixed | b/hung-trainer-holds-queue. Real, before and after. |
| Unreadable marks on the backup | not reproduced; by reading, bounded | A chunk that was uploaded in two states counts as changed, so the client's next recheck withdraws it on all replicas. A failover before that recheck can still drop the restored sample, on record and within the drop guard. |
| The priority of early uploads in the pacer | ruled out by reading | The pacer orders offers by the request's window, which tests/simulations/cluster/test_upload_priorities.py bounds. |
| A malformed or oversized validation upload | already fixed | b/failed-validation-upload-is-silent. `_fail_upload` frees the slot. |
| A validation reply holds its slot while the store is full | inherent, by reading | The other replies need room in the same store. It continues when training frees some. |
| Read: dropped deletions of a hung disk | already fixed | b/failed-row-deletion |
| Read: the three rows of `recheck.py` | already fixed | b/unreadable-upload-records-skip-recheck, b/restart-resets-recheck-progress, b/version-error-ends-every-recheck |
| Read: more open windows than the store budgets | ruled out by reading | The pipeline allocates spans within `max_in_flight_bytes` less `store_bytes`. |
| Read: `is_evaluated` twice | already fixed | `may_read_rows` is the only definition. |
| Read: the first needed rank three times; mirrored state | not examined | The review names no failure. |
| Read: the index and the keys are only in memory | inherent | That keeps the rows on the disk unreadable. The status says when a restart is safe. |
| Read: a marked row loses its cause in a failover | not examined further | It is reported as "unreadable when it was uploaded". The drop guard still counts it. |
| Read: a read error looks like damage | now logged | `test_read_error_is_logged`. The stream is still fetched or uploaded again, as R10 says. 64 descriptors are reserved (b/descriptor-limit-crashes-replica). |
| Read: a failed write of the replica addresses | already fixed | b/replica-addresses-write |
| Read: a recheck's priority | unchanged | It only slows rechecks. |
| `test_hours_that_never_overlap_pause_the_run_and_are_then_refused` with other seeds | ruled out | 7 of seeds 2 to 21 fail with one message. In the traced one, both policies commit before the start, which is then rightly refused; the test assumes the other order. |
| The deletion in `copier.py` | has a test | `test_replica_that_applies_its_removal_deletes_its_rows_without_a_message_from_a_peer` fails without it. |
| J51: a cut handshake | already fixed with several replicas | Real: 4.3 s, through the followers' probes. A single replica relies on TCP keepalives, which was not run. Behind a proxy that answers those and never forwards, it takes the 20 s timeout (21.1 s). |
| J21, M48: a failover waits for a wiped replica | inherent; a shorter refill needs a feature | d/long-runs: its vote could lose an acknowledged entry. docs/known-issues.md lists it. |
| J17 | already fixed | b/time-zones-that-differ-by-host |
| J18, J52 | not examined | Both were seen only on overloaded hosts, and have no known cause. |
| J22 | inherent | The state must be replicated. performance.md and known-issues.md give the figures. |
| J23 | manual corrected | performance.md names all four cases that grow. |
| J40 | inherent | An error's pause can be resumed, so the run keeps its place. `run stop` releases the queue. |
| J42 | inherent | Trained client layers need their clients together. The pause names the hours and the remedy. |
| J50 | fixed | b/blocked-client-returns-without-end. `test_next_leader_knows_that_the_own_pass_of_a_client_has_blocked_it`. Simulated only. |
| M32 | inherent to an option that is off by default | configuration.md states the bias. |
| M33, M39, M59 | inherent | A late use biases the batches; an old disk looks current; an exact step needs each drawn clinic. |
| M42 | already fixed | b/failover-discards-continuation-reports |
| New: a hung client of a frozen run never timed out | fixed | b/hung-client-of-frozen-run-never-times-out, seed 7100119. Simulated only. |
| New: seed 7200527 with `--slow-loads` | a false alarm, fixed in the simulation | b/simulation-false-alarms |

## The operator's tools

| Item | Status | Evidence |
| --- | --- | --- |
| pending_renewal_undoes_revocation_after_restore | fixed | bugs/pending-renewal-undoes-revocation |
| accepted_guard_loss_drops_outage_in_later_epoch | fixed | bugs/ended-burst-excuses-later-outage |
| restored_queue_starts_run_that_clients_refuse | fixed; open if the run starts before any of its clients connects | bugs/restored-queue-starts-refused-run. xfail in test_suspended_run_leave.py. |
| restored_revocation_omits_client_without_departure | fixed | bugs/restored-revocation-has-no-departure |
| plan_undercounts_evaluations_of_moving_average | fixed | bugs/plan-omits-moving-average |
| keep_checkpoints_deletes_best_of_own_auroc_metric | fixed | bugs/keep-checkpoints-deletes-best |
| add_refuses_dropped_client_after_evaluation | fixed | bugs/add-refuses-dropped-client-after-evaluation |
| plan_accepts_pool_above_limit | fixed | bugs/plan-accepts-pool-above-limit |
| The status does not name an expired certificate | fixed | bugs/status-omits-expired-certificate |
| A deleted queued run bars a continuation | fixed | bugs/deleted-queued-run-bars-continuation |
| J39: the audit of an evaluation exits with 1 | fixed earlier | `test_evaluation_needs_no_step`; tests/deployment/test_experiments.py audits one on real processes. |
| J55: the errors of the ETA and of the plan's time | inherent; not measured again | Both forecast unknown links, outages and verdicts. commands.md and planning.md state their assumptions. |
| M34: the last epoch borrows samples | inherent | If B does not divide E·N, steps of exactly B samples must either repeat or omit some. guarantees.md states it. |
| M36: an evaluation or a queued run ends a continuation | fixed earlier for evaluations; the rest needs a feature | 1a10cebc, c4c8010d, test_reopened_runs.py. After another training run, `--initial-weights` remains. |
| M51: the lookup after a client was offline at a run's end | fixed earlier | bugs/offline-client-misses-final-progress |
| M54: the plan's error with outages, a rare augmentation, the picture; `tune` on little data | inherent, or needs a feature; by reading the manual only | Outages and rare augmentations can only be sampled. The picture is still written by default, readable by its owner only, and `--no-picture` omits it. `tune` on little data: not examined. |
| late_report_readmits_revoked_certificate | fixed, by undoing part of an earlier fix | bugs/late-report-readmits-revoked-certificate |
| A revoked certificate's chain heads delete a queued run | fixed; tested at the coordinator only | `test_chain_heads_of_an_invalid_certificate_delete_no_queued_run`, bugs/restored-queue-starts-refused-run |
| pipelined_run_forgets_lasting_burst | fixed | bugs/accepted-burst-holds-run-again |
| continuation_retries_accepted_burst | fixed, at about 20 s once | bugs/accepted-burst-holds-run-again |
| returned_client_retries_accepted_burst | fixed, at about 20 s once | bugs/accepted-burst-holds-run-again |
| corrupt_file_keeps_ended_burst_accepted | fixed, unless the other corrupt files number half of the burst | bugs/accepted-burst-holds-run-again |
| An outage above 20 s that resembles accepted samples is dropped | open | A report does not identify all samples of a burst. `test_outage_of_a_minute_within_the_accepted_count_drops_no_sample` (xfail). |
| second_restore_readmits_revoked_client | fixed | bugs/second-restore-readmits-revoked-client |
| One report with a revocation and another history's earlier readmission admits the client | fixed, also if the readmission arrives first | The same file; `test_readmission_of_another_history_does_not_undo_a_restored_revocation` |
| second_restore_revokes_readmitted_client, restore_loses_readmission_after_three_revocations | fixed | bugs/restore-revokes-readmitted-client |
| failover_stops_upload_at_accepted_burst | fixed | bugs/short-retry-stops-uploads |
| added_sample_retries_each_accepted_range | fixed, at about 20 s for each epoch with shifted ranges | bugs/short-retry-stops-uploads |
| corrupt_files_excuse_outage_of_ended_burst | fixed; open if the other corrupt files are a burst too (xfail) | bugs/corrupt-files-excuse-ended-burst |
| `has_changed_rates` never resets | fixed | bugs/rate-change-marks-later-seals |
| An accepted recovery loss is lost by a restart before its commit, or remains although nothing was lost | fixed; the second is intended | bugs/accepted-recovery-loss-is-not-on-record |
| `frozen_client_keeps_every_dataset` failed in one of ten runs | fixed | The heap grew, with 4 live datasets. bugs/frozen-client-kept-every-dataset |
| `override_reuses_term`, with the `--accept-loss` that the command prints | already fixed | On real processes, the returning replica stays out and names the conflict, and the new run can be exported. |
| Whether `--remedies` would flag 0.5.0 | shown only by undoing fixes: it flags two of three | d/deterministic-simulation.md |
| test_outages.py was weaker than in 0.5.0 | fixed | d/weakened-tests.md |

## Records and second sums

| Item | Status | Evidence |
| --- | --- | --- |
| slow_uplink_crashes_client_with_recursion_error | fixed | tests/client/test_deferred_uploads.py; journal/bugs/slow-uplink-crashes-client.md |
| Large rows on slow links: busy polling or other crashes | ruled out | Four runs of 100 s with rows of 32 kB to 4 MB at 1 to 4 Mbit/s, with and without a store: no exit, constant memory, 2 to 5% of a core. The two runs with a store were still filling their first window. |
| second_sum_after_client_state_loss, also after a power loss | fixed | tests/client/test_sealed_gradients.py; journal/bugs/second-sum-after-client-state-loss.md |
| A power loss keeps only the earlier of two gradient checksums of one attempt, and then the code changes | fixed | `test_power_loss_keeps_the_later_of_two_checksums_of_one_attempt`; the same journal file |
| A codec reports a failed allocation as its own error | fixed for a lasting shortage with JPEG 2000; otherwise open | memory-shortage-drops-compressed-images.md |
| Idle connections at the descriptor limit; the plan's errors with prefetch | open | `xfail` tests in tests/known_issues/test_review_leads.py. Of the plan's errors, only the omitted short stalls have a test. |
| `accept-build` with a starting replica; `sign-task --example-data` for a run of 0.5.0 | fixed | accept-build-fails-for-starting-replica.md |
| lookup_denies_sample_after_file_number_reuse | fixed | tests/client/test_record_files.py; journal/bugs/lookup-denies-sample-after-file-number-reuse.md |
| lookup_stays_unknown_after_failed_write | fixed | tests/client/test_record_files.py; journal/bugs/lookup-stays-unknown-after-failed-write.md |
| A power loss damages `progress-*` | fixed | They are synced; the same test and journal file |
| A power loss tears a record during its write | inherent | In this format it equals a corrupt record of a sent reply. The lookup says "unknown"; docs/reference/audit.md |
| A power loss drops `sample-orders` while data without ids changes | fixed | It caused a refusal. tests/client/test_record_files.py; journal/bugs/power-loss-drops-order-record.md |
| evaluation_ignores_corrected_training_patient | fixed | tests/client/test_patient_changes.py; journal/bugs/corrected-training-patient-is-ignored.md |
| stored_validation_ignores_corrected_patients | fixed | The same test and journal file |
| evaluation_with_invalid_labels_file_stalls_training, evaluation_redraws_stored_random_split, added_training_row_withdraws_stored_validation, restart_with_invalid_labels_file_hides_corrected_patients | fixed | tests/client/test_patient_changes.py; journal/bugs/corrected-training-patient-is-ignored.md |
| restart_with_empty_dicom_files_drops_healthy_samples | fixed | tests/client/test_patient_changes.py; journal/bugs/dicom-outage-moves-split.md |
| wrapped_part_misses_corrected_patients, selecting_wrapper_misses_corrected_patients, and the upload after a corrected validation patient behind those wrappers | fixed | tests/client/test_patient_changes.py; journal/bugs/corrected-training-patient-is-ignored.md |
| corrected_label_hides_corrected_patients; corrected patients with derived groups, with filtered and rewritten ids, or in a wrapped part with rewritten ids | open | tests/known_issues/test_patient_limits.py; journal/bugs/corrected-training-patient-is-ignored.md |
| A wrapped part without `sample_groups` beside an unwrapped part has no groups | open | `find_groups` does not follow wrappers; tests/known_issues/test_patient_limits.py |
| A corrected DICOM header or Task's group of a trained sample | open | It can be missed until the next inventory; tests/known_issues/test_patient_limits.py |
| restart_in_dicom_outage_drops_healthy_samples | fixed | tests/client/test_patient_changes.py; journal/bugs/dicom-outage-moves-split.md |
| start_in_dicom_outage_trains_validation_patients | open | No fix was tried. The same journal file; tests/known_issues/test_patient_limits.py |
| Chain links that are cut off after the last progress report | open | No record states them. bugs/truncated-chain-passes-frozen-audit; xfail in tests/known_issues/test_record_limits.py |
| A backup lacks the last revision of a window's substitutes | open | The leader reports a used window and its attempt, but no revision. bugs/restored-client-reports-false-use; xfail in the same file |
| `has_fixed_order` disables the use log of a twice-interrupted inventory | open | The log would load every sample twice. bugs/resumed-inventory-trusts-stale-hashes; xfail in the same file |
| An alias in a shared helper hides a schedule | open | bugs/shared-method-hides-changed-value; xfail in tests/known_issues/test_shared_value_limits.py |
| `self.step = self.step` before an optional write hides a schedule | open | bugs/shared-method-hides-changed-value; xfail in tests/known_issues/test_shared_value_limits.py |
| Over 128 cached scratch buffers pause a run after a failover | open | One such buffer does too. bugs/cached-buffer-pauses-run; xfail in the same file |
| `split_model` twice on one model with a non-persistent buffer | open | bugs/second-split-of-one-model-is-refused; xfail in the same file |
| A damaged `accepted-losses` is never removed | ruled out | It may be the only record of its loss, and only causes a warning. `test_damaged_file_of_losses_is_kept_until_the_next_override` |
| Signed JPEG-LS and HTJ2K frames with a wrong HighBit | open | bugs/signed-jpeg-with-wrong-high-bit; xfails in tests/data/test_dicom.py |
| unpaced_uploads_depose_leader | open | No fix was tried. bugs/unpaced-uploads-depose-leader |
| lookup_reports_lost_records_after_failed_trial | fixed | bugs/lookup-reports-lost-records-after-failed-trial |
| The lookup calls a superseded upload of a used sample unused | fixed | bugs/lookup-reports-superseded-upload-as-unused |
| Two upgrade steps did not suit a paused run | the changelog is corrected; a patient column that is added during a run stays open | bugs/upgrade-steps-break-paused-run |
| The case `unscaled_input_column` fails on an Intel host | ruled out | decisions/accuracy-case-noise |
| A process pool hangs `gpsl client --check` | open, after one failed attempt | bugs/process-pool-hangs-command |
