# `compare` ignored the groups of `split_dataset`

Case `compare_ignores_split_groups`, found by an independent test of comparisons.

**Symptom.** Six patients with 50 images each counted as 300 independent samples, so seed noise was significant.

**Cause.** `split_dataset` returned plain subsets, without its `groups` argument.

**Fix.** The subsets keep the groups of their base's rows, which survives a shuffle of their indices. A result key has the coarser of these and the dataset's own groups.
Skipping uses them where a sample has no group of its own.

**Test.** `test_coarser_groups_of_the_dataset_and_of_its_split_are_used` in tests/client/test_result_keys.py.

**Cost.** One list of groups for each split. Not measured.
