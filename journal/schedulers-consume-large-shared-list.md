# Both schedulers consume a large shared list

Case `schedulers_consume_large_shared_list`, found by an independent check of the trainer's fixes.

**Symptom.** With a shared list above 64 KiB that `state_dict` covers, the weights are off by 0.057, with no error.
Release 0.3.0 refuses this Task.

**Cause.** Large values [keep their identity](scheduler-copies-large-array.md), but `step_scheduler` compares only small
ones.

**Fix.** None has been tried. Comparing all values should refuse it.

**Test.** `test_large_shared_value_that_the_scheduler_changes_is_refused` in tests/training/test_scheduler_objects.py,
as an expected failure.

**Cost.** None.
