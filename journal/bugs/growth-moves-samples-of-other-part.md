# Growth of one part moved the samples of another

Case `growth_moves_images_of_other_directory`, found by an independent test of the fix in split-depends-on-all-parts.md. No release has the bug.

**Symptom.** Two parts had the same file names. New files in the first moved 28 of the second's 52 validation images to training.

**Cause.** Equal keys got their occurrence number, which depends on the other parts' rows.

**Fix.** A key depends on no other sample. Growth is stable for all data only under that rule, which leaves the id, the part's directory and the part's index.
The index changes at an insertion, and the id alone gives 20 parts with `1.png` to `25.png` only 25 keys. So the index counts from the ninth part on, and only for an id that may be a small row number.

**Rejected.** The index for each part that shares an id with an earlier one: the first shared id redraws the whole part. The index for all parts: any insertion redraws the later ones.

**Limit.** An insertion moves the indexed samples, as in 0.5.0. That variant of `test_part_that_is_inserted_before_many_others_moves_no_sample` is an expected failure.

**Test.** `test_growth_of_parts_with_shared_ids_moves_no_sample` and `test_inserted_part_keeps_the_split_of_the_others`.

**Cost.** Up to 8 samples with one id are on one side, so the fraction of a few small parts varies as that of one part does.
