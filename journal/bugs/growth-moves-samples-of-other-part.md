# Growth of one part moved the samples of another

Case `growth_moves_images_of_other_directory`, found by an independent test of the fix in split-depends-on-all-parts.md. No release has the bug.

**Symptom.** Two parts had the same file names. New files in the first moved 28 of the second's 52 validation images to training.

**Cause.** Equal keys got their occurrence number, which depends on the other parts' rows.

**Fix.** A key depends on no other sample. It has its part's position, which for a flat `ConcatDataset` is the split of 0.5.0. An `ImageDataset` part has its directory instead, and also the position if an earlier, other directory has the same prefix.
A nested position is a path of indices. It omits the index 0, so that `dataset + part` keeps the positions within `dataset`.

**Failed attempts.** Independent tests found two regressions in each.
1. The index only from the ninth part on, and only for an id that looked like a small row number. 200 parts with `frontal_1024.png` had no validation sample (`parts_with_equal_ids_lose_validation`), and an insertion moved ids such as `10041.png` (`inserted_part_moves_large_ids`).
2. The index only for a part whose 16 lowest ids included one of an earlier part's 16 lowest. New hashes displaced the shared id, which redrew the part (`growth_with_hashed_ids_redraws_part`). And the index counted the parts of all inner datasets, so a part that was appended to one shifted the later ones (`appended_inner_part_moves_samples`).

**Rejected.** Any other rule that compares the ids of parts: growth can change its result.

**Limit.** No key is stable under both growth and insertion for all data, and also divides parts with equal ids. Growth has priority. So an insertion moves the later parts that have a position, as in 0.5.0, and `inserted_part_moves_large_ids` is open again: `test_part_that_is_inserted_before_many_others_moves_no_sample` and `test_inserted_part_keeps_the_split_of_the_others` are expected failures.
Two nested forms count as insertions: `+` on the first part of an outer `ConcatDataset`, and an appended inner image directory with the prefix of a later one.
`ConcatDataset([a + b, c])` is the same object structure as `a + b + c`, which may have grown from `a + b` or from `a + c`. To keep both splits, `b` and `c` would need the same position, and any number of added parts with equal ids would get one split.
0.5.0 kept the split of `c` and moved the samples of `a` and `b`.

**Test.** `test_growth_of_parts_with_shared_ids_moves_no_sample`, `test_small_parts_with_equal_ids_have_the_former_split`, `test_lower_ids_in_a_part_with_shared_ids_move_no_sample`, `test_part_that_is_appended_to_an_inner_dataset_moves_no_sample` and `test_parts_that_are_appended_by_addition_have_stable_and_distinct_splits`.

**Cost.** One pass over the parts.
