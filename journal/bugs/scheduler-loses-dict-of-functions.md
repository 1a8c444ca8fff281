# A scheduler's dict of functions was emptied

Case `scheduler_loses_dict_of_functions`, found by an independent check of the trainer's fixes.

**Symptom.** The rate never decayed, also without a fault.

**Cause.** A state omitted a dict's functions, and the restore before step 1 replaced the dict.

**Fix.** A restore keeps the functions in their order, also from a state of 0.3.0. See [the shared
fix](scheduler-deque-is-not-restored.md).

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** None.
