# One new training sample let `gpsl evaluate` validate on trained patients

Case `one_new_sample_admits_trained_patients`, found by an independent test of the fix in [evaluation-ignores-lineage.md](evaluation-ignores-lineage.md).

**Symptom.** A clinic added patient ids and one training sample after a run. The export's evaluation used all 80 validation samples, although 40 were of trained patients.

**Cause.** The history had no groups, and `_find_admissible` used the present ones only if every present training key had been trained.

**Fix.** The present group of each trained key counts as trained. Where a training row has no key of its own, all present training groups count.

**Test.** `test_groups_that_are_added_after_training_exclude_the_trained_ones`.

**Cost.** Without ids, an evaluation may also skip a patient whose only training sample is new. Not measured.
