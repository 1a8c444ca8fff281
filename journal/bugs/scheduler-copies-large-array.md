# A scheduler read a stale copy of a large array

Case `scheduler_copies_large_array`, found by an independent check of the trainer's fixes.

**Symptom.** The rate ignored the Task's changes to a shared array above 64 KiB.

**Cause.** Only smaller values kept their identity in a restore.

**Fix.** All do.

**Test.** `test_large_shared_value_keeps_its_identity_in_a_restore` in tests/replica/trainer/test_scheduler_objects.py.

**Cost.** Such a value is compared in each window.
