# Both schedulers consume a large shared list

Case `schedulers_consume_large_shared_list`, found by an independent check of the trainer's fixes.

**Symptom.** With a shared list above 64 KiB that `state_dict` covers, the weights are off by 0.057, with no error.
Release 0.3.0 refuses this Task.

**Cause.** Large values [keep their identity](scheduler-copies-large-array.md), but a scheduler's step compared only
small ones.

**Fix.** It compares all of them, and refuses the step by name. A replanned scheduler's steps share one comparison.

**Test.** `test_large_shared_value_that_the_scheduler_changes_is_refused` in tests/replica/trainer/test_scheduler_objects.py.

**Cost.** Each step encodes a shared value twice, also a large table that never changes.
