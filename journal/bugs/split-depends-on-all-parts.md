# The split of a part depended on the sizes and paths of all parts

Cases `repeated_file_names_empty_validation_set` and `new_parent_directory_redraws_split`, found by an independent test of the fix in split-depends-on-other-rows.md. No release has the bug.

**Symptom.** 20 directories with `1.png` to `25.png` had no validation sample. One study in a new parent directory redrew the split of 150 others.

**Cause.** All parts had one prefix, unless thresholds on the whole dataset selected their paths relative to the common path.

**Fix.** No thresholds. An image's key is its path within the client's data directory, as in the client's own records. Outside that, it has its directory's name.
growth-moves-samples-of-other-part.md has the rule for other samples, and for directories with equal names.

**Test.** `test_image_keeps_its_side_through_new_parts_growth_and_another_mount` and `test_parts_with_equal_ids_have_the_fraction_and_the_former_split` in tests/client/test_split_rules.py.

**Cost.** Without groups, a first `ImageDataset` part in a subdirectory also has another split than in 0.5.0, and a script outside the Task can get another one, with a warning.
