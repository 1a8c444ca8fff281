# Growth of one part moved the samples of another

Case `growth_moves_images_of_other_directory`, found by an independent test of the fix in split-depends-on-all-parts.md. No release has the bug.

**Symptom.** Two parts had the same file names. New files in the first moved 28 of the second's 52 validation images to training.

**Cause.** Equal keys got their occurrence number, which depends on the other parts' rows.

**Fix.** A part whose 16 lowest ids include one of an earlier part's 16 lowest numbers its own samples. Its keys have its index, which is the split of 0.5.0. Any other part's keys have none, so parts may be inserted.
Higher ids, the order of the rows and a few removals do not change that decision.

**Failed attempt.** The index only from the ninth part on, and only for an id that looked like a small row number. An independent test found two regressions: 200 parts with `frontal_1024.png` had no validation sample (`parts_with_equal_ids_lose_validation`), and an insertion moved ids such as `10041.png` (`inserted_part_moves_large_ids`).

**Rejected.** The index for each part that shares any id with an earlier one: the first duplicate redraws the whole part. The index for all parts: any insertion redraws the later ones.

**Limit.** No key is stable under both growth and insertion for all data, and also divides parts with equal ids. An insertion moves the indexed parts, as in 0.5.0, and a part is redrawn if it begins or ceases to share such an id. Both are expected failures.

**Test.** `test_growth_of_parts_with_shared_ids_moves_no_sample`, `test_small_parts_with_equal_ids_have_the_former_split` and `test_part_that_is_inserted_before_many_others_moves_no_sample`.

**Cost.** One more pass over the ids.
