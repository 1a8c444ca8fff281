# A comparison paired different samples of a ConcatDataset

Case `compare_pairs_other_samples`, found by an independent test of validation.

**Symptom.** Two evaluations of one weights file differed significantly, after one of two equally numbered archives had grown.

**Cause.** Equal ids of different parts have one key, and the n-th repetitions of a key were paired.

**Fix.** A key is paired only if it is equally frequent in both evaluations. That also repairs the comparison of stored results.
The part's index in the key was rejected: it pairs other samples once a part is inserted, and no longer matches stored keys.

**Test.** `test_samples_are_paired_by_client_and_key_whatever_their_group` in tests/planning/test_comparison_intervals.py.

**Cost.** Such a comparison has fewer samples: 100 of the 250 common ones in the case.
