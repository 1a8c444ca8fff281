# The tests that two redesigns removed

A review of the tests found that c7573293 (an epoch's order) and 79766678 ([validation admission](validation-admission.md)) removed or renamed 76 tests
without a record. A comparison of each commit's test files with its parent's lists 78 names.

A case that 0.4.0 refused with "samples moved" now skips those samples, so its replacement asserts that no trained sample is validated.
30 tests had no replacement for all or a part of their case. Those are restored in tests/client/test_split_changes.py.

**Changed** marks a case that the old test accepted, and that is now skipped or refused. For the skips, docs/reference/validation.md states the rule, but no
test had pinned it for these cases. The restored tests assert the exact skips, and that ids or a new run end them.

**Wrong guess.** The first port of the test of duplicates evaluated before their removal, and validated five trained samples. They are copies under other ids
outside `ImageDataset`, which the manual lists as not recognized. The old test did not evaluate there either.

## c7573293

| Removed test | Replacement |
| --- | --- |
| `test_shuffle_without_a_verified_mapping_is_refused` | `test_shuffle_without_ids_is_refused_if_it_is_cumulative` |
| `test_open_epoch_keeps_its_samples` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_continued_run_excludes_the_borrowed_samples` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_splits_with_equal_probes_are_distinguished_without_a_state_directory` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_reopened_epoch_replaces_the_former_split` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_split_file_of_a_redrawn_split_is_discarded` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_split_file_of_the_first_epoch_is_kept` | `test_split_that_an_earlier_release_stored_still_applies` |
| `test_validation_has_no_sample_that_was_trained_on_before_the_upgrade` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_split_whose_length_depends_on_the_seed_continues` | **Changed.** The emulation of 0.3.0's splits is deleted: `test_only_an_epoch_with_a_redrawn_split_is_refused` |
| `test_opaque_shuffle_is_refused_beside_a_new_transform` | The same name, no longer an expected failure |
| `test_probe_count_does_not_grow_with_a_large_dataset` | Its search is deleted. `test_checks_of_a_slow_dataset_end_before_the_departure_timeout` bounds the remaining checks. |
| `test_probe_count_does_not_grow_with_the_number_of_parts` | Its search is deleted. `test_checks_of_a_slow_dataset_end_before_the_departure_timeout` bounds the remaining checks. |
| `test_rotation_of_a_large_dataset_is_refused` | `test_rotation_of_a_large_dataset_keeps_the_tail` |
| `test_search_timeout_hides_no_reordering` | `test_slow_dataset_keeps_its_tail` |
| `test_search_timeout_does_not_refuse_new_inputs_and_labels` | `test_slow_dataset_may_redraw_its_inputs_and_labels` |
| `test_extended_search_finds_a_reordering` | Its search is deleted. `test_slow_dataset_keeps_its_tail` has the same dataset. |
| `test_boundary_step_calls_load_dataset_once_although_it_is_repeated` | `test_boundary_step_calls_no_load_dataset_although_it_is_repeated` |
| `test_label_magnitude_covers_two_nonzero_labels` | `test_each_label_is_compared_with_the_limit_if_too_few_are_nonzero` |
| `test_in_place_normalization_that_changes_only_the_rounding_is_accepted` | **Changed.** `test_in_place_normalization_is_refused_although_it_changes_only_the_rounding` |
| `test_shared_vocabulary_keeps_the_ids_of_the_release_that_started_the_run` | **Changed.** `test_shared_vocabulary_begins_with_the_training_data`, `test_vocabulary_that_depends_on_the_call_order_is_refused` |

## 79766678

| Removed test | Replacement |
| --- | --- |
| `test_renaming_that_redraws_split_dataset_is_refused_until_it_is_undone` | Restored: `test_redrawn_split_is_skipped_until_it_is_undone` |
| `test_renaming_that_keeps_each_role_is_accepted` | **Changed.** Restored: `test_samples_that_may_have_moved_are_skipped_until_the_next_run` |
| `test_duplicates_of_training_samples_can_be_removed_from_validation` | Restored: the same name |
| `test_renamed_samples_can_move_to_validation_before_their_list_commits` | Restored: the same name |
| `test_sample_cannot_move_into_or_out_of_a_concat_dataset` | Restored: `test_change_keeps_every_untrained_validation_sample` |
| `test_overlap_with_a_concat_dataset_is_refused_until_it_is_removed` | `test_only_the_initial_overlap_is_skipped` (repeated part) |
| `test_augmentation_does_not_hide_a_file_that_a_concat_dataset_shares` | Restored: the same name |
| `test_restored_concat_dataset_is_accepted_after_one_with_validation_samples` | Restored: the same name |
| `test_independently_numbered_parts_can_grow_and_shrink` | The same name |
| `test_sample_of_independently_numbered_parts_cannot_move` | `test_moved_samples_are_skipped_and_counted` (numbered parts) |
| `test_training_can_shrink_while_validation_grows` | **Changed.** Restored: `test_samples_that_may_have_moved_are_skipped_until_the_next_run` |
| `test_few_renamed_samples_cannot_move_to_validation` | `test_moved_samples_are_skipped_and_counted` (renamed sample) |
| `test_training_can_shrink_or_grow_after_a_state_loss` | Restored: `test_training_may_shrink_or_grow_after_a_state_loss` |
| `test_samples_cannot_move_to_validation_during_a_state_loss` | `test_moved_samples_are_skipped_and_counted` (replaced host) |
| `test_sample_cannot_move_between_independently_numbered_datasets` | `test_independently_numbered_dataset_may_reuse_a_removed_id` |
| `test_validation_can_reuse_the_id_of_a_removed_training_sample` | `test_independently_numbered_dataset_may_reuse_a_removed_id` |
| `test_validation_can_rename_a_sample_with_the_id_of_a_removed_training_sample` | Restored: `test_change_keeps_every_untrained_validation_sample` |
| `test_private_generator_does_not_hide_a_renaming` | Restored: `test_redrawn_split_is_skipped_until_it_is_undone` |
| `test_equal_samples_can_leave_validation_while_others_enter_training` | Restored: the same name |
| `test_renaming_of_the_first_training_samples_is_refused` | `test_moved_samples_are_skipped_and_counted` (renamed sample) |
| `test_replacing_the_oldest_samples_loads_few_others` | Restored: the same name, with file names as ids, since row numbers now need a proof of their order |
| `test_new_part_of_a_split_concat_dataset_can_reuse_removed_ids` | **Changed.** Restored: `test_samples_that_may_have_moved_are_skipped_until_the_next_run` |
| `test_dataset_beside_a_concat_dataset_may_have_an_array_of_ids` | Restored: the same name |
| `test_sample_cannot_change_its_role_by_moving_to_another_part` | `test_moved_samples_are_skipped_and_counted` (other part) |
| `test_partial_renaming_among_duplicate_samples_is_refused` | `test_moved_samples_are_skipped_and_counted` (partial renaming) |
| `test_shifted_split_is_refused_beside_a_new_normalization` | `test_moved_samples_are_skipped_and_counted` (new normalization) |
| `test_initial_overlap_is_refused_beside_a_strong_augmentation` | `test_only_the_initial_overlap_is_skipped` (augmentation) |
| `test_shifted_split_is_refused_among_equal_rows` | `test_shift_among_equal_rows_is_skipped` |
| `test_split_of_format_1_still_applies` | `test_split_that_an_earlier_release_stored_still_applies` |
| `test_estimate_of_chance_matches_ends_before_the_departure_timeout` | Its search is deleted. `test_checks_of_a_slow_dataset_end_before_the_departure_timeout` bounds the remaining checks. |
| `test_positional_split_admits_appended_samples_and_refuses_shifted_ones` | **Changed.** Shifts: `test_moved_samples_are_skipped_and_counted`. Appended samples, restored for a plain dataset: `test_samples_that_may_have_moved_are_skipped_until_the_next_run` |
| `test_shuffled_arrays_are_refused_when_they_grow` | Restored: `test_redrawn_split_is_skipped_until_it_is_undone` |
| `test_separate_datasets_may_shift_and_be_normalized_again` | **Changed.** Restored. The shift: `test_change_keeps_every_untrained_validation_sample`. The normalization: `test_samples_that_may_have_moved_are_skipped_until_the_next_run` |
| `test_first_validation_data_must_not_have_been_trained_on` | Restored: `test_first_validation_data_that_was_trained_on_is_skipped` |
| `test_equal_indices_of_separate_datasets_are_no_overlap` | **Changed.** Restored: `test_distinct_samples_are_skipped_only_without_ids` |
| `test_augmentation_does_not_hide_an_overlap` | Initial: `test_only_the_initial_overlap_is_skipped`. Restored: `test_later_overlap_is_skipped_beside_a_strong_augmentation` |
| `test_row_numbers_as_ids_are_no_overlap_although_labels_are_equal` | `test_row_numbers_as_ids_are_replaced_by_inputs` |
| `test_restored_data_is_refused_only_if_an_epoch_loaded_the_overlap` | `test_wrong_list_that_was_never_trained_has_no_effect`, `test_row_that_only_a_restart_has_trained_is_skipped` |
| `test_equal_categorical_rows_are_not_moved_samples` | **Changed.** `test_categorical_table_requires_ids_instead_of_validating_only_its_rare_rows` |
| `test_overlap_is_refused_beside_a_strong_augmentation` | `test_only_the_initial_overlap_is_skipped` (wrapped subsets) |
| `test_distinct_samples_are_accepted` | **Changed.** Restored: `test_distinct_samples_are_skipped_only_without_ids` |
| `test_split_by_ids_may_grow_in_place` | Restored: `test_change_keeps_every_untrained_validation_sample` |
| `test_wrappers_may_select_different_samples_from_equal_rows` | **Changed.** Restored: `test_distinct_samples_are_skipped_only_without_ids` |
| `test_split_that_moves_samples_is_refused_until_the_data_is_restored` | `test_moved_samples_are_skipped_and_counted` (random_split). The other splits are restored: `test_redrawn_split_is_skipped_until_it_is_undone` |
| `test_random_split_is_also_refused_after_the_state_is_lost` | `test_moved_samples_are_skipped_and_counted` (replaced host) |
| `test_rows_outside_the_committed_list_are_not_recorded_as_trained` | `test_wrong_list_that_was_never_trained_has_no_effect` |
| `test_split_dataset_admits_new_samples` | `test_split_dataset_with_ids_admits_new_samples` |
| `test_restored_labels_file_is_accepted_after_one_that_listed_validation_rows` | `test_wrong_list_that_was_never_trained_has_no_effect` |
| `test_restored_labels_file_is_accepted_after_the_sample_list_is_lost_too` | `test_wrong_list_that_was_never_trained_has_no_effect` |
| `test_committed_rows_cannot_move_to_validation_after_the_split_is_lost` | Restored: `test_moved_samples_are_skipped_in_every_first_load_without_a_history` |
| `test_listed_rows_can_move_to_validation_only_before_their_list_commits` | `test_uncommitted_inventory_has_no_effect`, `test_moved_samples_are_skipped_and_counted` |
| `test_restored_labels_replace_an_uncommitted_list_of_validation_rows` | `test_uncommitted_inventory_has_no_effect` |
| `test_later_epoch_keeps_the_ids_of_an_unused_list_only_if_it_has_committed` | `test_uncommitted_inventory_has_no_effect`, `test_moved_samples_are_skipped_and_counted` |
| `test_committed_ids_replace_a_missing_split_file` | Restored: `test_moved_samples_are_skipped_in_every_first_load_without_a_history` |
| `test_trained_ids_replace_a_missing_split_file_in_every_first_load` | Restored: `test_moved_samples_are_skipped_in_every_first_load_without_a_history` |
| `test_trained_ids_replace_a_missing_split_file_if_validation_is_random` | Restored: `test_first_validation_data_that_was_trained_on_is_skipped`, with a fixed validation set |
| `test_samples_without_ids_cannot_move_without_a_split_file` | Restored: `test_first_validation_data_that_was_trained_on_is_skipped` |
| `test_restored_labels_replace_a_file_of_equal_length_after_a_state_loss` | `test_wrong_list_that_was_never_trained_has_no_effect` |
