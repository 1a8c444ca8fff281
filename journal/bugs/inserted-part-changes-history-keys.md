# Partly open: the split history misjudges the samples of inserted and nested parts

Found by independent tests of the fix in growth-moves-samples-of-other-part.md, and of the first attempt below. The scripts of the open cases are in tests/known_issues/cases/validation.

| Case | Symptom | State |
| --- | --- | --- |
| `inserted_image_directory_skips_validation` | After a new directory that sorts first, most validation images were skipped. | Fixed |
| `moved_images_admit_trained_samples_of_other_part` | With the first form of the fix, trained samples of a shifted part beside images were validated. No release has the bug. | Fixed |
| `inserted_part_validates_trained_samples`, `insertion_with_growth_validates_trained_samples`, `removal_down_to_one_part_validates_trained_samples` | After an insertion or a removal before parts with equal ids, trained samples are validated. | Open |
| `inserted_part_skips_all_validation` | After an insertion before parts with distinct ids, all validation samples are skipped. | Open |
| `added_datasets_skip_untrained_samples` | With `a + b + c + d` and equal ids, most validation samples are skipped. | Open |

**Cause.** If both datasets have one base, a sample's key is the hash of its id plus its part's index at each nesting level, as in 0.5.0. An insertion changes the keys, or gives a sample the key of another. Nested parts with the same sum of indices share their keys.

**Fix for images.** An image's id is its path, so two keys of one image differ only by the shift of its part. `map_moved_keys` replaces a stored key that the listing lacks if exactly one current image key is within 1024 of it.
It loads no sample and stores nothing, so it also applies to the histories of 0.5.0. It never changes a key that is still listed, so growth and appended parts have no effect.
`copied_keys` and `earlier_run_keys` get the new keys too. Otherwise a summary admitted a moved copy of a trained image, which was validated after a state loss.

A history is mapped only if its training keys and the listing are all images. The first form of the fix mapped every history. With `[arrays1, images]` changed to `[arrays0, arrays1, images]` and equal ids in the arrays, the former image keys were the only removed keys, and so the only reason to refuse the new keys of `arrays1`.
`copied_keys` and `earlier_run_keys` are mapped in every case, because they only omit keys from a summary.

**Limits of the fix.** A history with other samples, or with the unknown samples of a state loss, is not mapped. An image with several keys, as with oversampling, is not mapped. Nor is a shift above 1024, or one during a state loss. Those samples count as removed or new, which skips untrained images.

**Cost.** A few sorts of the keys for each history that an inventory reads, if a dataset of the kind `base_ids` has images.

**Failed attempt 1: input probes and distinct offsets** (581dc5ff, undone). A history stored the 4 lowest id hashes of each part and the digests of their inputs, and followed a part whose probes were at another offset. A nested part had a hash of its path as its offset. That caused four regressions:

| Case | Cause |
| --- | --- |
| `part_probe_loads_excluded_samples` | The probes were chosen below all `Subset`s, so the client read rows that the Task had excluded. |
| `appended_part_is_mistaken_for_moved_part` | Growth displaced a part's probes, and an appended part with equal rows became their only owner. |
| `moved_part_withdraws_admissions_of_held_out_groups` | After a move, each unrecognized part lost its admissions for good. |
| `appended_part_with_oversampling_skips_validation` | The offset had the nesting depth of the first part, which each `+` raises. |

No distinct offset is stable under every `+`. `ConcatDataset([a + b, c])` has the structure of `a + b + c`, so it may have grown from `a + b` or from `a + c`, and `b` and `c` must then share an offset. Exempting oversampling alone would still change the keys of `c`.

**Failed attempt 2: loading the former probe ids from the current parts.** A prototype passed `appended_part_is_mistaken_for_moved_part` and `insertion_with_growth_validates_trained_samples`, where it validated 2 of 205 untrained samples.
It failed both forms of `moved_part_withdraws_admissions_of_held_out_groups`, and `removal_down_to_one_part_validates_trained_samples`. It also loads rows below the `Subset`s, and more of them.

**Rejected by analysis.**
- Omitting the index for all histories. A stored key of part 0 is the plain id, so a trained sample of another part would inherit the admission of an equal id.
- Trying each offset for ids other than paths. With equal ids, several offsets match.

An exact fix for the rest needs a name for each part from the Task, which is a new feature. Ids that are distinct across the parts avoid the validation of trained samples.

**Test.** tests/client/test_moved_parts.py has the fix, `test_moved_images_admit_no_trained_sample_of_another_part`, the four regressions, and expected failures for equal ids.
