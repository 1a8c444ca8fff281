# A sample's side depended on other parts, rows and splits

Cases `inserted_part_redraws_split`, `growth_moves_placeholder_images` and `second_split_has_no_validation_samples`, found by independent tests of validation.

**Symptom.** A new directory that sorted first redrew the split of the others. New rows turned 120 `ANONYMOUS` images into one patient.
A second `split_dataset` on a result had no validation sample.

**Cause.** The hash included the index of a `ConcatDataset`'s part. A placeholder was recognized only by its share of the file. Both calls compared one hash with their fraction.

**Fix.** The hash omits the index of an `ImageDataset` part (split-depends-on-all-parts.md has the final rule). A placeholder is recognized by its text: a known word, or a value that looks like no id
and has 50 images and 10 times those of the median patient. The hash of a nested call has its depth as a salt.

A new run has the setting `has_stable_split`. Without it, the Task's dataset methods run under the former rules. A client also keeps those if it has stored the run's history
under them, as a client of 0.5.0 does for any run, and for the evaluation of that run's export. Bundles omit the setting, which 0.5.0 would refuse.

**Rejected.** The directory's name in every hash: a part at the root of a remounted data directory would change its split. The id alone for all parts: 100 directories
with `1.png` and `2.png` have two keys, so such parts add their directory or index. Remembering placeholders in the client's state: a truncated file could have marked a real patient for good.

**Limit.** A placeholder that looks like a real id, such as `P0001`, is still recognized only while it is on over half of the rows.

**Test.** tests/client/test_split_rules.py and `test_growth_does_not_move_the_images_of_a_placeholder`.

**Cost.** A new run has another split than 0.5.0 for the image parts and the nested parts of a `ConcatDataset` without groups, for nested splits, and for newly recognized placeholders.
