# Clients got the former code's frozen weights

Case: `code_change_keeps_published_weights`. Found by the independent history check.

**Symptom.** After an edit of the frozen client half before the first epoch, every upload failed, and the run needed another shift.

**Cause.** A new build discarded the inventories, but not the published weights.

**Fix.** `RecordBuild` with other code discards them, and the leader publishes again. The audit accepts every published digest. A flag in the entry keeps the replay of earlier ledgers unchanged.

**Cost.** None.

**Test.** `test_other_code_discards_the_weights_that_the_former_code_has_published` in tests/replica/coordinator/test_task_preparation.py.
