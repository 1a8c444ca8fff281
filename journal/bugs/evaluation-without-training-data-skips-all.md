# An empty `load_dataset` made `gpsl evaluate` skip every sample

Case `evaluate_without_training_data_fails`, found by an independent test of validation.

**Symptom.** With `load_dataset` returning `[]`, as the manual allows, the evaluation failed with "all validation samples are skipped".

**Cause.** `[]` has no ids, so the validation samples were keyed by their inputs, while the run had admitted them by id.

**Fix.** An empty training dataset does not choose the kind of key. The listing keeps that of the run's history or, in an evaluation, of the weights' lineage.

**Test.** `test_export_gets_the_result_of_its_run_with_and_without_training_data`, for each kind of key.

**Cost.** None. Samples that the run has not admitted still need the training data or `is_held_out`, because nothing else shows that they are not renamed training samples.
