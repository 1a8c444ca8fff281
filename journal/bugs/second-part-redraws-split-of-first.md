# Open: a second part redraws the split of a bare dataset

Case `second_directory_redraws_split_of_first` in tests/known_issues/cases/validation, found by an independent test of the split history. 0.5.0 has the bug.

**Symptom.** A Task splits `a`, and later `a + b`, with ids and no groups. Samples of `a` change sides. The evaluation validated 57 of 98 samples: it skipped 33 trained and 8 untrained ones, and validated no trained one.

**Cause.** `_find_stable_ids` adds a prefix only within a `ConcatDataset`, so the hashed key `7.png` becomes `0/images1/7.png`, or `0/7.png` without images.

**No rule keeps both present splits.** `a` has one split alone, and another as a first part. Growth from `a` to `a + b` is stable only if they are equal, so a fix must change one of them, for every Task that has it. This is an argument: no fix was attempted.
- A prefix for a bare dataset changes the most common split.
- No prefix for a first part changes that of every `ConcatDataset`. For images it also makes the key depend on the position again, so an inserted directory would redraw the former first one.
- A stored flag that the run began with a bare dataset would keep the splits of all Tasks that do not grow this way. But `a + b` would then have two splits, by its run's past, and a new run or a script would get the other one. It also needs the flag in the history, the summary and the lineage.

**Workaround.** Split `ConcatDataset([a])` from the start, or give every sample a group.

**Test.** `test_second_directory_keeps_the_split_of_the_first` is an expected failure for a bare dataset, and passes with the workaround.
